"""Each way to read and write a range of a file. Mappings are accessed by the kernel, so SIGBUS appears as EFAULT."""

from __future__ import annotations

import ctypes
import errno
import mmap
import os
import platform
import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache

libc = ctypes.CDLL(None, use_errno=True)
libc.syscall.restype = ctypes.c_long
SYS_IO_SETUP, SYS_IO_SUBMIT, SYS_IO_GETEVENTS = {"x86_64": (206, 209, 208), "aarch64": (0, 2, 4)}[platform.machine()]
SYS_IO_URING_SETUP, SYS_IO_URING_ENTER = 425, 426
IOCB_CMD_PREAD, IOCB_CMD_PWRITE, IORING_OP_READ, IORING_OP_WRITE = 0, 1, 22, 23
IORING_OFF_SQES, IORING_ENTER_GETEVENTS = 0x10000000, 1

READ_METHODS = ("pread", "preadv2", "aio", "io_uring", "mmap", "sendfile", "splice", "copy_file_range")
WRITE_METHODS = ("pwrite", "write", "pwritev2", "aio", "io_uring", "mmap", "sendfile", "splice", "copy_file_range")
# These methods use the page cache or a pipe, and are not atomic.
PAGEWISE_METHODS = ("mmap", "sendfile", "splice", "copy_file_range")


def require_success(result: int) -> int:
    if result < 0:
        raise OSError(-result, os.strerror(-result))
    return result


def call_kernel(number: int, *arguments: int) -> int:
    result = libc.syscall(ctypes.c_long(number), *map(ctypes.c_long, arguments))
    return require_success(-ctypes.get_errno() if result < 0 else result)


@contextmanager
def open_descriptor(path: str | os.PathLike[str], flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


@cache
def get_aio_context() -> int:
    context = ctypes.c_long()
    call_kernel(SYS_IO_SETUP, 1, ctypes.addressof(context))
    return context.value


@cache
def get_ring() -> tuple[int, mmap.mmap, mmap.mmap, tuple[int, ...]]:
    """Return the descriptor, rings, submission entry and io_uring_params (as 32-bit words) of a ring with one entry."""
    parameters = ctypes.create_string_buffer(120)
    descriptor = call_kernel(SYS_IO_URING_SETUP, 1, ctypes.addressof(parameters))
    return descriptor, mmap.mmap(descriptor, 4096), mmap.mmap(descriptor, 64, offset=IORING_OFF_SQES), struct.unpack("30I", parameters.raw)


def submit_request(method: str, is_write: bool, descriptor: int, buffer: ctypes.Array[ctypes.c_char], offset: int, flags: int = 0) -> int:
    """Run one request of method "aio" or "io_uring", and return its byte count."""
    address = ctypes.addressof(buffer)
    if method == "aio":
        opcode = IOCB_CMD_PWRITE if is_write else IOCB_CMD_PREAD
        request = ctypes.create_string_buffer(struct.pack("QIIHhIQQq16x", 0, 0, flags, opcode, 0, descriptor, address, len(buffer), offset))
        pointer, completion = ctypes.c_void_p(ctypes.addressof(request)), (ctypes.c_int64 * 4)()
        call_kernel(SYS_IO_SUBMIT, get_aio_context(), 1, ctypes.addressof(pointer))
        call_kernel(SYS_IO_GETEVENTS, get_aio_context(), 1, 1, ctypes.addressof(completion), 0)
        return require_success(completion[2])
    ring_descriptor, rings, entry, parameters = get_ring()
    submission_tail, completion_head, completions = parameters[11], parameters[20], parameters[25]
    entry[:] = struct.pack("BBHiQQII32x", IORING_OP_WRITE if is_write else IORING_OP_READ, 0, 0, descriptor, offset, address, len(buffer), flags)
    (sequence,) = struct.unpack_from("I", rings, submission_tail)
    struct.pack_into("I", rings, submission_tail, sequence + 1)
    call_kernel(SYS_IO_URING_ENTER, ring_descriptor, 1, 1, IORING_ENTER_GETEVENTS, 0, 0)
    (result,) = struct.unpack_from("i", rings, completions + 16 * (sequence % parameters[1]) + 8)
    struct.pack_into("I", rings, completion_head, sequence + 1)
    return require_success(result)


def repeat_transfer(transfer: Callable[[int], int], length: int) -> int:
    """Call transfer(done_count) until length bytes are done or it returns 0."""
    done_count = 0
    while done_count < length and (count := transfer(done_count)):
        done_count += count
    return done_count


def splice_range(source: int, source_offset: int, destination: int, destination_offset: int, length: int) -> int:
    reader, writer = os.pipe()
    try:
        count = os.splice(source, writer, length, offset_src=source_offset)  # type: ignore[attr-defined]  # Debian 12's mypy lacks os.splice.
        return repeat_transfer(lambda done: os.splice(reader, destination, count - done, offset_dst=destination_offset + done), count)  # type: ignore[attr-defined]  # Debian 12's mypy lacks os.splice.
    finally:
        os.close(reader)
        os.close(writer)


def copy_range(method: str, source: int, source_offset: int, destination: int, destination_offset: int, length: int) -> int:
    def transfer(done: int) -> int:
        if method == "splice":
            return splice_range(source, source_offset + done, destination, destination_offset + done, length - done)
        if method == "copy_file_range":
            return os.copy_file_range(source, destination, length - done, source_offset + done, destination_offset + done)
        os.lseek(destination, destination_offset + done, os.SEEK_SET)
        return os.sendfile(destination, source, source_offset + done, length - done)

    return repeat_transfer(transfer, length)


class OpenFile:
    """A descriptor and its mapping. copy_file_range needs scratch_path, a private file on the same mount."""

    def __init__(self, path: os.PathLike[str], flags: int, scratch_path: os.PathLike[str]) -> None:
        self.descriptor = os.open(path, flags)
        self.is_writable, self.scratch_path = flags & os.O_ACCMODE != os.O_RDONLY, scratch_path
        self.mapping: mmap.mmap | None = None
        # has_reported_loss means that an fsync or an msync has given EIO.
        self.has_reported_loss = False

    def sync_file(self, uses_mapping: bool = False) -> None:
        try:
            if uses_mapping:
                self.get_mapping().flush()
            else:
                os.fsync(self.descriptor)
        except OSError as error:
            self.has_reported_loss = error.errno == errno.EIO
            raise

    def close_file(self) -> None:
        if self.mapping is not None:
            self.mapping.close()
        os.close(self.descriptor)

    def get_mapping(self) -> mmap.mmap:
        if self.mapping is None:
            size = os.fstat(self.descriptor).st_size
            self.mapping = mmap.mmap(self.descriptor, size, access=mmap.ACCESS_WRITE if self.is_writable else mmap.ACCESS_READ)
        return self.mapping

    def open_scratch(self, method: str) -> int:
        if method == "copy_file_range":
            return os.open(self.scratch_path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
        return os.memfd_create("scratch")

    def read_range(self, method: str, offset: int, length: int) -> bytes:
        if method == "pread":
            return os.pread(self.descriptor, length, offset)
        if method == "preadv2":
            buffers = [bytearray(100), bytearray(length - 100)]
            count = os.preadv(self.descriptor, buffers, offset, os.RWF_HIPRI)
            return b"".join(buffers)[:count]
        if method in ("aio", "io_uring"):
            buffer = ctypes.create_string_buffer(length)
            count = submit_request(method, False, self.descriptor, buffer, offset)
            return buffer.raw[:count]
        scratch = self.open_scratch(method)
        try:
            if method == "mmap":
                with memoryview(self.get_mapping()) as whole, whole[offset : offset + length] as view:
                    if os.pwrite(scratch, view, 0) < length:
                        require_success(-errno.EFAULT)
            else:
                copy_range(method, self.descriptor, offset, scratch, 0, length)
            return os.pread(scratch, length, 0)
        finally:
            os.close(scratch)

    def write_range(self, method: str, offset: int, content: bytes, flags: int = 0) -> int:
        """Return the count of bytes written. flags are RWF flags, for the methods that take them."""
        if method == "pwrite":
            return os.pwrite(self.descriptor, content, offset)
        if method == "write":
            os.lseek(self.descriptor, offset, os.SEEK_SET)
            return os.write(self.descriptor, content)
        if method == "pwritev2":
            return os.pwritev(self.descriptor, [content[:7], content[7:]], offset, flags or os.RWF_DSYNC)
        if method in ("aio", "io_uring"):
            return submit_request(method, True, self.descriptor, ctypes.create_string_buffer(content, len(content)), offset, flags)
        scratch = self.open_scratch(method)
        try:
            os.pwrite(scratch, content, 0)
            if method != "mmap":
                return copy_range(method, scratch, 0, self.descriptor, offset, len(content))
            with memoryview(self.get_mapping()) as whole, whole[offset : offset + len(content)] as view:
                if os.preadv(scratch, [view], 0) < len(content):
                    require_success(-errno.EFAULT)
            self.sync_file(uses_mapping=True)
            return len(content)
        finally:
            os.close(scratch)
