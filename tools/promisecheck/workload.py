"""The base of all workloads. Each writer and reader is a process with its own copy of the workload object."""

from __future__ import annotations

import random
from abc import ABC, abstractmethod
from dataclasses import dataclass
from pathlib import Path

from faults import Cluster
from record import Recorder

BORROWED_DIRECTORY = "borrowed"


@dataclass
class Client:
    cluster: Cluster
    mount: str
    directory: Path
    scratch_directory: Path
    recorder: Recorder
    generator: random.Random


class Workload(ABC):
    """A directory, the mounts that change it, and the mounts that read it."""

    # The mean pauses between the operations of one client.
    write_pause_seconds = 0.3
    read_pause_seconds = 0.15
    is_moved = True
    # is_borrowed puts the directory below BORROWED_DIRECTORY, which random mounts change recursively.
    is_borrowed = True

    def __init__(self, name: str, writers: list[str], readers: list[str]) -> None:
        self.name, self.writers, self.readers = name, writers, readers
        self.version = 0

    @abstractmethod
    def create_files(self, client: Client) -> None:
        """Store version 0."""

    @abstractmethod
    def write_once(self, client: Client) -> None: ...

    @abstractmethod
    def read_once(self, client: Client) -> None: ...

    def get_relative_path(self) -> Path:
        return Path(BORROWED_DIRECTORY if self.is_moved and self.is_borrowed else ".", self.name)

    def advance_version(self) -> int:
        self.version += 1
        return self.version
