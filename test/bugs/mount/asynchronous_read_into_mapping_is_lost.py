"""Bytes that an AIO read delivers into a shared mapping are lost if the file is mapped again meanwhile.

The mount cannot learn the destination of an asynchronous read, so it cannot copy the bytes itself.

With --control, the file is mapped again after the read has ended.
"""
import ctypes
import mmap
import os
import struct

from mount_common import libc, read_file, report_result, run_main, write_file

SYS_IO_SETUP, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 208, 209  # x86-64
LENGTH = 1 << 18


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
        assert libc.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1, "io_submit failed"
        if not is_control:
            mmap.mmap(output.fileno(), LENGTH).close()
        event = (ctypes.c_int64 * 4)()
        assert libc.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1 and event[2] == LENGTH, "the read failed"
        if is_control:
            mmap.mmap(output.fileno(), LENGTH).close()
        mapping.flush()
    report_result(f"bytes of the read among {LENGTH}", read_file(output_path).count(b"n"), LENGTH)


run_main(check_read, round_trip="300ms")
