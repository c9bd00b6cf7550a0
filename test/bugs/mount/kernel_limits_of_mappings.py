"""The limits of FUSE that keep bugs 302 and 311 open, shown without roamfs. If a check fails, that kernel may allow a fix."""
import contextlib
import ctypes
import errno
import mmap
import os
import signal
import struct
import sys
import time

import mount_common
from minimal_fuse_common import mount_minimal_file_system
from mount_common import libc, report_result

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209  # x86-64
LENGTH = mmap.PAGESIZE


def run_history(has_read, write_errno):
    """Make a page dirty with an AIO read of another file system or with a store of its own byte, and map the file again.

    Return the READ and WRITE requests of the mapped file's server, and the first mapped byte.
    """
    with (mount_minimal_file_system(b"n" * LENGTH, read_delay=2) as (input_path, _, _),
          mount_minimal_file_system(b"o" * LENGTH, write_errno=write_errno) as (output_path, _, log),
          open(input_path, "rb", opener=lambda path, flags: os.open(path, flags | os.O_DIRECT)) as source,
          open(output_path, "r+b") as output, mmap.mmap(output.fileno(), LENGTH) as mapping):
        address, context, event = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), ctypes.c_ulong(0), (ctypes.c_int64 * 4)()
        block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, source.fileno(), address, LENGTH, 0, 0, 0, 0))
        assert libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed"
        if has_read:
            assert libc.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1, "io_submit failed"
        else:
            mapping[0] = ord("o")
        mmap.mmap(output.fileno(), LENGTH).close()
        if has_read:
            assert libc.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1 and event[2] == LENGTH, f"the read returned {event[2]}"
        with contextlib.suppress(OSError):  # These report write_errno.
            mapping.flush()
        first_byte = mapping[:1]
        with contextlib.suppress(OSError):
            output.close()
        return [log.recv() for _ in iter(log.poll, False)], first_byte


def check_pinned_page():
    for write_errno in (0, errno.EIO, errno.EAGAIN):
        (read_requests, first_byte), (store_requests, _) = run_history(True, write_errno), run_history(False, write_errno)
        report_result(f"write-backs answered with errno {write_errno}: the mapping after a successful read of b'n'", first_byte, b"o")
        report_result("its requests equal those of a store", read_requests == store_requests, True)


def check_cached_page():
    with mount_minimal_file_system(b"o" * LENGTH) as (path, server, _):
        descriptor = os.open(path, os.O_RDONLY)
        mapping = mmap.mmap(descriptor, LENGTH, prot=mmap.PROT_READ)
        assert mapping[:1] == b"o"
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            os.kill(server.pid, signal_number)
            time.sleep(2)
            mapping.madvise(mmap.MADV_DONTNEED)  # The next access takes a page fault.
            report_result(f"the mapping after {signal_number.name} of the server", mapping[:1], b"o")


check_pinned_page()
check_cached_page()
sys.stdout.flush()
os._exit(int(mount_common.failure_count > 0))  # The last file has no server that could close it.
