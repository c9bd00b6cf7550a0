"""The record of a run: one JSON line for each operation or fault, in one file per process."""

from __future__ import annotations

import errno
import json
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

UNBOUNDED = 1 << 40
COMMAND_TIMEOUT_SECONDS = 240


class WrongAnswerError(Exception):
    """An answer that no order of the operations can explain, such as corrupt bytes."""


class ApplicationError(Exception):
    """A program has failed. The message is its output."""


class EarlierLossError(OSError):
    """The first EIO after a close that has reported a loss, which the next fsync must report again."""


@dataclass
class Event:
    """One operation. kind is "write", "read", "step" (of an application), "move" or "fault". Times are CLOCK_MONOTONIC."""

    kind: str
    key: str
    method: str
    mount: str
    start: float = 0
    end: float = 0
    # version is what a write stores. Other mounts must see it from the time visible, or else from end.
    version: int = 0
    visible: float = 0
    # A read proves that each part of key had a version >= at_least, and that some part had one <= at_most.
    at_least: int = 0
    at_most: int = UNBOUNDED
    # newest is the highest version in any part. If modulus is set, a read knows versions only modulo it.
    newest: int = 0
    modulus: int = 0
    is_atomic: bool = True
    # is_local means that the mount's site has everything that the operation needs, so no partition excuses an error.
    is_local: bool = False
    is_application: bool = False
    is_final: bool = False
    error: str = ""
    is_earlier_loss: bool = False
    detail: str = ""
    wrong_answer: str = ""
    # targets are the mounts on which a fault permits errors.
    targets: list[str] = field(default_factory=list)

    def mark_step(self, name: str) -> None:
        self.detail += f"{name} at {time.monotonic() - self.start:.2f} s; "

    def set_versions(self, versions: set[int]) -> None:
        self.at_least = self.at_most = min(versions)
        self.newest = max(versions)


class Recorder:
    def __init__(self, path: Path, mount: str, is_final: bool = False) -> None:
        self.path, self.mount, self.is_final = path, mount, is_final

    def append_event(self, event: Event) -> None:
        defaults = vars(Event("", "", "", ""))
        fields = {name: value for name, value in vars(event).items() if value != defaults[name] or name in ("key", "mount")}
        with self.path.open("a") as file:
            file.write(json.dumps(fields) + "\n")

    @contextmanager
    def time_operation(self, kind: str, key: str, method: str) -> Iterator[Event]:
        """Time the block and store its failure in the event. The caller appends the event."""
        event = Event(kind, key, method, self.mount, time.monotonic(), is_final=self.is_final)
        try:
            yield event
        except OSError as error:
            event.error, event.detail = errno.errorcode[error.errno or errno.EINVAL], f"{error!r} {error.filename or ''}"
            event.is_earlier_loss = isinstance(error, EarlierLossError)
        except (ApplicationError, subprocess.TimeoutExpired) as error:
            event.error, event.detail = type(error).__name__, str(error)[-400:]
        except WrongAnswerError as error:
            event.wrong_answer = str(error)[:600]
        event.end = time.monotonic()

    @contextmanager
    def record_operation(self, kind: str, key: str, method: str) -> Iterator[Event]:
        with self.time_operation(kind, key, method) as event:
            yield event
        self.append_event(event)


def load_events(record_directory: Path) -> list[Event]:
    lines = (line for path in record_directory.glob("*.jsonl") for line in path.read_text().splitlines())
    return sorted((Event(**json.loads(line)) for line in lines), key=lambda event: event.start)


def run_command(*arguments: str | Path) -> str:
    """Return the standard output, or raise ApplicationError."""
    words = [str(argument) for argument in arguments]
    result = subprocess.run(words, capture_output=True, text=True, errors="replace", timeout=COMMAND_TIMEOUT_SECONDS, check=False)
    if result.returncode != 0:
        raise ApplicationError(f"{Path(words[0]).name} exited with {result.returncode}: {result.stderr[-350:]}")
    return result.stdout


def require_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise WrongAnswerError(f"{description} is {actual!r}, expected {expected!r}")
