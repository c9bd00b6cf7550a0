"""A mount that is paused while it answers an AIO read keeps its watchdog from dropping dirty pages, which sendfile then serves.

A call that blocks or fails passes. Control: no process reads.
"""
from known_common import *

READ_LENGTH, READER_COUNT, PAUSE_COUNT = 1 << 20, 6, 5


def read_until_stopped(path, stop_event):
    buffer, context, event = ctypes.create_string_buffer(READ_LENGTH), ctypes.c_ulong(0), (ctypes.c_int64 * 4)()
    assert libc.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0, "io_setup failed"
    with open(path, "rb") as source:
        block = ctypes.create_string_buffer(struct.pack("QIIHhIQQqQII", 0, 0, 0, 0, 0, source.fileno(), ctypes.addressof(buffer), READ_LENGTH, 0, 0, 0, 0))
        while not stop_event.is_set():
            assert libc.syscall(SYS_IO_SUBMIT, context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(block)))) == 1, "io_submit failed"
            assert libc.syscall(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1, "io_getevents failed"
            assert event[2] in (READ_LENGTH, -errno.EINTR), f"the read returned {event[2]}"


def check_pages(cluster):
    cluster.start_sites(rtt="10ms")
    mount_process = cluster.get_processes("mounts")["tokyo-1"]["pid"]
    input_path = cluster.get_path("tokyo-1", cluster.create_file("input", b"i" * READ_LENGTH))
    for relative_path in [cluster.create_file(f"mapped-{index}", b"o" * 1000) for index in range(PAUSE_COUNT)]:
        descriptor, stop_event = os.open(cluster.get_path("tokyo-1", relative_path), os.O_RDWR), threading.Event()
        ctypes.memset(map_file(descriptor, 1000, mmap.PROT_READ | mmap.PROT_WRITE), ord("s"), 1)
        readers = [start_call(read_until_stopped, input_path, stop_event) for _ in range(0 if IS_CONTROL else READER_COUNT)]
        time.sleep(1)
        os.kill(mount_process, signal.SIGSTOP)
        try:
            write_file(cluster.get_path("vancouver-1", relative_path), b"n" * 1000, "r+b")
            content = get_result(start_call(read_with_sendfile, descriptor, 500, 4), 1)
        finally:
            stop_event.set()
            os.kill(mount_process, signal.SIGCONT)
        report_result(content == b"nnnn" or isinstance(content, str), "sendfile of a dirty page", content, "b'nnnn', an error or a wait")
        results = [get_result(reader, 10) for reader in readers]
        report_result(not any(results), "failures of the readers", results, "none")


run_check(check_pages)
