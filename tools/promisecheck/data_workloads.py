"""Workloads on the content of files."""

from __future__ import annotations

import dataclasses
import errno
import fcntl
import os
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from content import decode_log, decode_versions, encode_content, encode_log_entry
from record import EarlierLossError, Event, require_equal
from syscalls import PAGEWISE_METHODS, READ_METHODS, WRITE_METHODS, OpenFile, open_descriptor
from workload import Client, Workload

REOPEN_PROBABILITY = 0.1


class OpenFileWorkload(Workload):
    """Keeps one file open across operations, until an error or a random close."""

    file: OpenFile | None = None
    # has_failed_close means that a close has given EIO for a loss that no fsync or msync has reported.
    has_failed_close = False

    @contextmanager
    def use_file(self, client: Client, flags: int, should_close: bool) -> Iterator[OpenFile]:
        scratch_path = client.scratch_directory / str(os.getpid())
        file, self.file = self.file or OpenFile(client.directory / "file", flags, scratch_path), None
        try:
            yield file
            if file.is_writable and not should_close:
                file.sync_file()
                self.has_failed_close = False
        except BaseException as error:
            is_earlier_loss = self.has_failed_close and file.has_reported_loss
            self.has_failed_close &= not is_earlier_loss
            with suppress(OSError):
                self.close_file(file)
            if is_earlier_loss:
                raise EarlierLossError(*error.args) from error
            raise
        if should_close:
            self.close_file(file)
        else:
            self.file = file

    def close_file(self, file: OpenFile) -> None:
        try:
            file.close_file()
        except OSError as error:
            self.has_failed_close |= error.errno == errno.EIO and not file.has_reported_loss
            raise

    def record_versions(self, client: Client, event: Event, versions: list[set[int]]) -> None:
        """Record the read event once for the key of each writer."""
        if event.error or event.wrong_answer:
            client.recorder.append_event(event)
            return
        for writer, writer_versions in zip(self.writers, versions):
            part = dataclasses.replace(event, key=f"{self.name}/{writer}")
            part.set_versions(writer_versions)
            client.recorder.append_event(part)


class SlotWorkload(OpenFileWorkload):
    """Each writer overwrites its own range of one file. Ranges share pages."""

    def __init__(self, name: str, writers: list[str], readers: list[str], slot_bytes: int, write_methods: tuple[str, ...] = WRITE_METHODS) -> None:
        super().__init__(name, writers, readers)
        self.slot_bytes, self.write_methods = slot_bytes, write_methods

    def create_files(self, client: Client) -> None:
        (client.directory / "file").write_bytes(b"".join(encode_content(writer, 0, self.slot_bytes) for writer in self.writers))

    def write_once(self, client: Client) -> None:
        method = client.generator.choice(self.write_methods)
        content = encode_content(client.mount, self.advance_version(), self.slot_bytes)
        with client.recorder.record_operation("write", f"{self.name}/{client.mount}", method) as event:
            event.version, event.is_atomic = self.version, method not in PAGEWISE_METHODS
            flags = os.O_RDWR | client.generator.choice((0, 0, os.O_SYNC, os.O_DIRECT))
            with self.use_file(client, flags, client.generator.random() < 0.3) as file:
                count = file.write_range(method, self.writers.index(client.mount) * self.slot_bytes, content)
                require_equal("written byte count", count, len(content))
                event.visible = time.monotonic()
                time.sleep(client.generator.choice((0, 0, 0, 0.3)))

    def read_once(self, client: Client) -> None:
        method, size, versions = client.generator.choice(READ_METHODS), self.slot_bytes, []
        with client.recorder.time_operation("read", self.name, method) as event:
            event.is_atomic = method not in PAGEWISE_METHODS
            with self.use_file(client, os.O_RDONLY, client.generator.random() < REOPEN_PROBABILITY) as file:
                content = file.read_range(method, 0, size * len(self.writers))
            versions = [decode_versions(writer, content[index * size : (index + 1) * size], size) for index, writer in enumerate(self.writers)]
        self.record_versions(client, event, versions)


class AppendWorkload(OpenFileWorkload):
    """All writers append to one log, with O_APPEND or with RWF_APPEND."""

    MAX_LOG_BYTES = 1 << 20

    def __init__(self, name: str, writers: list[str], readers: list[str], uses_open_flag: bool) -> None:
        super().__init__(name, writers, readers)
        self.uses_open_flag, self.saved_version = uses_open_flag, 0

    def create_files(self, client: Client) -> None:
        (client.directory / "file").touch()

    def write_once(self, client: Client) -> None:
        method = client.generator.choice(("pwritev2", "aio", "io_uring") + (("write",) * 3 if self.uses_open_flag else ()))
        entry = encode_log_entry(self.writers.index(client.mount), self.advance_version(), self.saved_version)
        label = f"{method}+{'O_APPEND' if self.uses_open_flag else 'RWF_APPEND'}"
        with client.recorder.record_operation("write", f"{self.name}/{client.mount}", label) as event:
            event.version = self.version
            with self.use_file(client, os.O_WRONLY | (os.O_APPEND if self.uses_open_flag else 0), client.generator.random() < 0.3) as file:
                require_equal("appended byte count", file.write_range(method, 0, entry, 0 if self.uses_open_flag else os.RWF_APPEND), len(entry))
                event.visible = time.monotonic()
            self.saved_version = self.version

    def read_once(self, client: Client) -> None:
        method, versions = client.generator.choice([method for method in READ_METHODS if method != "mmap"]), []
        with client.recorder.time_operation("read", self.name, method) as event:
            event.is_atomic = method not in PAGEWISE_METHODS
            with self.use_file(client, os.O_RDONLY, client.generator.random() < REOPEN_PROBABILITY) as file:
                content = file.read_range(method, 0, self.MAX_LOG_BYTES)
            versions = [{version} for version in decode_log(content, len(self.writers))]
        self.record_versions(client, event, versions)


class LockWorkload(Workload):
    """All writers increment one counter under an exclusive lock, of the kind "flock" or "fcntl"."""

    write_pause_seconds = 2.0
    read_pause_seconds = 1.0

    def __init__(self, name: str, writers: list[str], readers: list[str], lock_kind: str) -> None:
        super().__init__(name, writers, readers)
        self.lock_kind = lock_kind

    def create_files(self, client: Client) -> None:
        (client.directory / "file").write_bytes(encode_content(self.name, 0, 512))

    def read_counter(self, descriptor: int) -> set[int]:
        return decode_versions(self.name, os.pread(descriptor, 1024, 0), 512)

    def write_once(self, client: Client) -> None:
        method = "flock" if self.lock_kind == "flock" else client.generator.choice(("F_SETLKW", "F_OFD_SETLKW"))
        with client.recorder.record_operation("write", self.name, method) as event, open_descriptor(client.directory / "file", os.O_RDWR) as descriptor:
            event.is_application = True  # The wait for a lock has no time limit.
            if method == "flock":
                fcntl.flock(descriptor, fcntl.LOCK_EX)
            else:
                fcntl.fcntl(descriptor, getattr(fcntl, method), struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 512, 0))
            event.version = max(self.read_counter(descriptor)) + 1
            time.sleep(client.generator.choice((0, 0.05, 0.3)))
            os.pwrite(descriptor, encode_content(self.name, event.version, 512), 0)
            os.fsync(descriptor)

    def read_once(self, client: Client) -> None:
        with client.recorder.record_operation("read", self.name, "pread") as event, open_descriptor(client.directory / "file", os.O_RDONLY) as descriptor:
            event.set_versions(self.read_counter(descriptor))
