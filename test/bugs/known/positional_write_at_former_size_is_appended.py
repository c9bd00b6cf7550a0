"""On one mount, an asynchronous write at a size that the file had before a truncation is appended, or fails (B1, B3, X1, X2).

A file of 8,192 bytes is opened with O_TRUNC and extended to 32,768. An AIO write at offset 8,192 follows. In case "append", its thread
then calls pwritev2(RWF_APPEND) before it waits for the completion. Control: the file had 4,096 bytes, so 8,192 was never its size.
"""
from known_common import *

OFFSET, SIZE, OPCODE_WRITE = 2 * PAGE_SIZE, 8 * PAGE_SIZE, 1


def check_case(cluster, name, expected_pages):
    path = cluster.get_path("vancouver-1", name)
    write_file(path, b"o" * (PAGE_SIZE if IS_CONTROL else OFFSET))
    descriptor = os.open(path, os.O_RDWR | os.O_TRUNC | os.O_DIRECT)
    os.ftruncate(descriptor, SIZE)
    written, appended = (ctypes.create_string_buffer(value * PAGE_SIZE, PAGE_SIZE) for value in (b"P", b"A"))
    block = ctypes.create_string_buffer(struct.pack("QIIHhIQQq16x", 0, 0, 0, OPCODE_WRITE, 0, descriptor, ctypes.addressof(written), PAGE_SIZE, OFFSET))
    context, pointer, event = ctypes.c_ulong(0), ctypes.c_void_p(ctypes.addressof(block)), (ctypes.c_int64 * 4)()
    assert libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed"
    assert libc.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(pointer)) == 1, "io_submit failed"
    if name == "append":
        append_with_flag(descriptor, ctypes.addressof(appended), PAGE_SIZE)
    assert libc.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1, "io_getevents failed"
    os.fsync(descriptor)
    os.close(descriptor)
    actual = errno.errorcode.get(-event[2], event[2]), read_file(cluster.get_path("tokyo-1", name))[::PAGE_SIZE].replace(b"\0", b".")
    report_result(actual == (PAGE_SIZE, expected_pages), f"{name}: the write's result, and the first byte of each saved page", actual, (PAGE_SIZE, expected_pages))


def check_writes(cluster):
    cluster.start_sites(rtt="20ms")
    check_case(cluster, "append", b"..P.....A")
    check_case(cluster, "alone", b"..P.....")


run_check(check_writes)
