"""A non-blocking lock request is refused, without a fault, while the live holder reads the locked file through a mapping.

tokyo-1 holds a flock on a large file of vancouver, and 16 threads read it by mmap over a link of 20 Mbit/s. vancouver's own
request waits for each of those page reads, although the holder's descriptor is open.
Control: the threads read with pread.
"""
from known_common import *
import fcntl

THREAD_COUNT, RANGE_BYTES, MAX_CALL_SECONDS = 16, 4 << 20, 2


def read_range(descriptor, address, start):
    for offset in range(start, start + RANGE_BYTES, 1 << 15):
        os.pread(descriptor, 1, offset) if IS_CONTROL else read_mapping(address + offset, 1)


def check_lock_requests(cluster):
    cluster.start_sites(rtt="40ms")
    path = cluster.create_file("caches", os.urandom(THREAD_COUNT * RANGE_BYTES))
    cluster.run_sim("link", "vancouver", "tokyo", "--mbit", "20")
    holder, requester = (os.open(cluster.get_path(mount, path), os.O_RDONLY) for mount in ("tokyo-1", "vancouver-1"))
    fcntl.flock(holder, fcntl.LOCK_SH)
    address = map_file(holder, THREAD_COUNT * RANGE_BYTES)
    for index in range(THREAD_COUNT):
        start_call(read_range, holder, address, index * RANGE_BYTES)
    time.sleep(1)
    for _ in range(3):
        start_time = time.monotonic()
        error, seconds = try_call(fcntl.flock, requester, fcntl.LOCK_EX | fcntl.LOCK_NB), time.monotonic() - start_time
        report_result(error == "EAGAIN" and seconds < MAX_CALL_SECONDS, "flock with LOCK_NB at vancouver", f"{error} after {seconds:.1f} s", "EAGAIN at once")


run_check(check_lock_requests)
