"""Bytes that an AIO read delivers into a shared mapping are lost if the file is mapped again meanwhile.

A read that fails with EINTR is repeated. One that succeeds must be in the file.

With --control, the file is mapped again after the read has ended.
"""
import ctypes
import errno
import mmap
import os
import struct

from mount_common import libc, read_file, report_result, run_main, write_file

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209  # x86-64
LENGTH, MAX_ATTEMPT_COUNT = 1 << 18, 3


def check_read(simulation, is_control):
    input_path, output_path = (f"{simulation.mounts['east-1']}/{name}" for name in ("held/input", "output"))
    os.mkdir(f"{simulation.mounts['west-1']}/held")
    write_file(f"{simulation.mounts['west-1']}/held/input", b"n" * LENGTH)
    simulation.run_roamfs("hold", f"{simulation.mounts['west-1']}/held", "--at", "west")
    write_file(output_path, b"o" * LENGTH)
    with open(output_path, "r+b") as output, mmap.mmap(output.fileno(), LENGTH) as mapping, open(input_path, "rb") as source:
        address, context = ctypes.addressof(ctypes.c_char.from_buffer(mapping)), ctypes.c_ulong(0)
        assert libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed"
        block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, source.fileno(), address, LENGTH, 0, 0, 0, 0))
        event = (ctypes.c_int64 * 4)()
        for attempt in range(MAX_ATTEMPT_COUNT):
            assert libc.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1, "io_submit failed"
            if not is_control and attempt == 0:
                mmap.mmap(output.fileno(), LENGTH).close()
            assert libc.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1, "io_getevents failed"
            if is_control or event[2] != -errno.EINTR:
                break
        assert event[2] == LENGTH, f"the read returned {event[2]}"
        if is_control:
            mmap.mmap(output.fileno(), LENGTH).close()
        mapping.flush()
    report_result(f"bytes of the read among {LENGTH}", read_file(output_path).count(b"n"), LENGTH)


run_main(check_read, round_trip="300ms")
