#!/usr/bin/env python3
"""B1: a store replaces another mount's saved append with zeros, on a lazily unmounted mount that cannot look up its own files.

The reply to a SEEK_END then lowers the kernel's size. Its thread stalls until the file's first page fault has begun, and
zeroes that page beyond the old size.
With --fstat, that call stalls instead. With --chmod, the other mount also changes the mode.
With --read-only, the file is opened with O_RDONLY, and only the mapping has the zeros. With --control, the mount is not unmounted.
"""
import mmap, os, sys, time
from concurrent.futures import ThreadPoolExecutor
import stall_common
from core_common import deny_open_tree, get_outcome
from history_common import PAGE_SIZE, OpenFile, call_kernel, libc, report_result, run_reproduction

SIZE, SYS_MADVISE, MNT_DETACH = 4096 * PAGE_SIZE + 100, 28, 2
IS_READ_ONLY = "--read-only" in sys.argv
stall_common.RTT_MS, stall_common.STALL_SECONDS = 1300, 1.4  # A recall waits 500 ms for a READ.


def check_append(simulation, is_control):
    owner_path, path = stall_common.create_file(simulation, "directory", b"a" * (SIZE - 1))
    file = OpenFile(path, os.O_RDONLY if IS_READ_ONLY else os.O_RDWR)
    call_kernel(SYS_MADVISE, file.get_address(), file.MAPPING_LENGTH, mmap.MADV_RANDOM)  # A read-ahead would reach the end of the file, and fail.
    if not is_control:
        assert libc.umount2(os.fsencode(simulation.get_mount_point("tokyo-1")), MNT_DETACH) == 0, "umount2 failed"
    with owner_path.open("ab") as appender:
        appender.write(b"a")
    if "--chmod" in sys.argv:
        owner_path.chmod(0o666)
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", f"{stall_common.RTT_MS}ms")
    time.sleep(1)  # The timeout of the old attributes ends.
    stalled_call = (os.fstat, file.descriptor) if "--fstat" in sys.argv else (os.lseek, file.descriptor, 0, os.SEEK_END)
    stall_time = time.monotonic() + stall_common.RTT_MS / 2000
    with ThreadPoolExecutor(1) as executor, stall_common.stall_call(lambda: get_outcome(*stalled_call), lambda: time.monotonic() > stall_time):
        executor.submit(lambda: file.read_range("mmap", SIZE - 1, 1) if IS_READ_ONLY else file.write_range("mmap", SIZE - 1, b"S"))
        time.sleep(0.05)
        with owner_path.open("ab") as appender:
            appender.write(b"b" * PAGE_SIZE)
    mapped = file.read_range("mmap", SIZE, 100)
    get_outcome(file.close_file)
    return all([report_result("zeros in the mapping", mapped.count(0), 0), report_result("zeros in the saved file", owner_path.read_bytes().count(0), 0)])


deny_open_tree()
run_reproduction(check_append, **stall_common.CLUSTER_OPTIONS)
