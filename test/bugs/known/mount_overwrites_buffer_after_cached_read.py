"""For a sealed file, or with --cached-reads, the mount still writes into the buffer of a pread that has returned, and so overwrites later stores (B1, X1, X15).

A thread submits asynchronous O_DIRECT reads into private memory. It then calls pread for the same range, on a descriptor without O_DIRECT,
into a shared mapping of another file, and overwrites that mapping. The pread is served from the page cache, so none of its requests
takes the thread's mutex of the fix of bug 315. Control: the asynchronous reads end before the pread begins.
The source is a sealed file on a default mount or, with --cached-reads, an ordinary file on a mount with that option.
"""
from known_common import *

LENGTH, REQUEST_COUNT, DURATION_SECONDS = 256 << 10, 4, 10
HAS_CACHED_READS = "--cached-reads" in sys.argv
libc.pread.argtypes = [ctypes.c_int, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_long]


def check_buffer(cluster):
    cluster.start_sites(*(["--cached-reads"] if HAS_CACHED_READS else []), rtt="20ms")
    source_path = cluster.get_path("vancouver-1", cluster.create_file("source", b"S" * LENGTH))
    if not HAS_CACHED_READS:
        cluster.run_roamfs("seal", os.path.dirname(source_path))
    target = cluster.create_file("target", bytes(LENGTH))
    source, target_descriptor = os.open(source_path, os.O_RDONLY | os.O_DIRECT), os.open(cluster.get_path("vancouver-1", target), os.O_RDWR)
    cached_source = os.open(source_path, os.O_RDONLY)
    mapping = mmap.mmap(target_descriptor, LENGTH)
    address = ctypes.addressof(ctypes.c_char.from_buffer(mapping))
    buffers = [ctypes.create_string_buffer(LENGTH) for _ in range(REQUEST_COUNT)]
    blocks = [ctypes.create_string_buffer(struct.pack("QIIHhIQQq16x", 0, 0, 0, 0, 0, source, ctypes.addressof(buffer), LENGTH, 0)) for buffer in buffers]
    pointers, events = (ctypes.c_void_p * REQUEST_COUNT)(*map(ctypes.addressof, blocks)), (ctypes.c_int64 * (4 * REQUEST_COUNT))()
    context = ctypes.c_ulong(0)
    assert libc.syscall(SYS_IO_SETUP, REQUEST_COUNT, ctypes.byref(context)) == 0, "io_setup failed"

    def wait_for_reads():
        assert libc.syscall(SYS_IO_GETEVENTS, context, REQUEST_COUNT, REQUEST_COUNT, events, None) == REQUEST_COUNT, "io_getevents failed"
        assert events[2::4] == [LENGTH] * REQUEST_COUNT, f"the asynchronous reads returned {events[2::4]}"

    round_count, deadline = 0, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        round_count += 1
        os.posix_fadvise(cached_source, 0, 0, os.POSIX_FADV_DONTNEED)
        assert libc.syscall(SYS_IO_SUBMIT, context, REQUEST_COUNT, pointers) == REQUEST_COUNT, "io_submit failed"
        if IS_CONTROL:
            wait_for_reads()
        assert libc.pread(cached_source, address, LENGTH, 0) == LENGTH, "pread failed"
        ctypes.memset(address, ord("T"), LENGTH)
        if not IS_CONTROL:
            wait_for_reads()
        if mapping.find(b"S", 0) >= 0:
            break
    mapping.flush()
    os.fsync(target_descriptor)
    wrong_count = LENGTH - read_file(cluster.get_path("tokyo-1", target)).count(b"T")
    report_result(wrong_count == 0, f"saved bytes that differ from the last store, after {round_count} rounds", wrong_count, 0)


run_check(check_buffer)
