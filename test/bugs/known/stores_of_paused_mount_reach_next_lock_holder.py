"""Stores that were made under a lock change the file under its next holder, if their mount was paused after the unlock.

Control: no pause.
"""
import fcntl
from known_common import *


def check_stores(cluster):
    cluster.start_sites(rtt="10ms")
    name = cluster.create_file("file", b"old")
    mount_pid = cluster.get_processes("mounts")["tokyo-1"]["pid"]
    descriptor = os.open(cluster.get_path("tokyo-1", name), os.O_RDWR)
    address = map_file(descriptor, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    ctypes.memmove(address, b"new", 3)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.kill(mount_pid, signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
    try:
        holder = os.open(cluster.get_path("vancouver-1", name), os.O_RDONLY)
        fcntl.flock(holder, fcntl.LOCK_EX)
        first_content = os.pread(holder, 3, 0)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    result, content = try_call(os.fsync, descriptor), os.pread(holder, 3, 0)
    report_result(content == first_content, "the second read under the lock", content, first_content)
    report_result((result is None) == (content == b"new"), f"fsync of the stores, with the content {content}", result, "an error exactly if they are lost")


run_check(check_stores)
