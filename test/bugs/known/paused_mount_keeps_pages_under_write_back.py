"""sendfile returns overwritten bytes of a page whose write-back the mount had received, and not answered, before its pause.

A call that blocks or fails passes. Control: the write-backs end before the pause.
"""
from known_common import *

FILE_COUNT, ROUND_COUNT, LENGTH, SYNC_FILE_RANGE_WRITE = 16, 3, 1 << 20, 2
libc.sync_file_range.argtypes = [ctypes.c_int, ctypes.c_long, ctypes.c_long, ctypes.c_uint]


def count_stale_files(cluster, round_index):
    names = [cluster.create_file(f"{round_index}-{index}", b"o" * LENGTH) for index in range(FILE_COUNT)]
    descriptors = [os.open(cluster.get_path("tokyo-1", name), os.O_RDWR) for name in names]
    for descriptor in descriptors:
        ctypes.memset(map_file(descriptor, LENGTH, mmap.PROT_READ | mmap.PROT_WRITE), ord("s"), LENGTH)
    mount_pid = cluster.get_processes("mounts")["tokyo-1"]["pid"]
    for descriptor in descriptors:
        libc.sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE)
        if IS_CONTROL:
            os.fsync(descriptor)
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        for write in [start_call(write_file, cluster.get_path("vancouver-1", name), b"n" * LENGTH, "r+b") for name in names]:
            assert write.result() is None, f"a write failed with {write.result()}"
        time.sleep(1)
        reads = [start_call(read_with_sendfile, descriptor, 0, 4) for descriptor in descriptors]
        time.sleep(2)
        return sum(get_result(read, 0) == b"ssss" for read in reads)
    finally:
        os.kill(mount_pid, signal.SIGCONT)


def check_pages(cluster):
    cluster.start_sites(rtt="10ms")
    stale_count = sum(count_stale_files(cluster, round_index) for round_index in range(ROUND_COUNT))
    report_result(stale_count == 0, f"files with old bytes among {FILE_COUNT * ROUND_COUNT}", stale_count, 0)


run_check(check_pages)
