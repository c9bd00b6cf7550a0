"""While only the mount is paused, sendfile finds the old end of a file whose last page is being read.

Control: no page is being read.
"""
from known_common import *


def check_size(cluster):
    cluster.start_sites(rtt="10ms")
    name = cluster.create_file("file", b"old")
    descriptor = os.open(cluster.get_path("tokyo-1", name), os.O_RDONLY)
    assert read_with_sendfile(descriptor, 0, 3) == b"old"
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
    mount_pid = cluster.get_processes("mounts")["tokyo-1"]["pid"]
    os.kill(mount_pid, signal.SIGSTOP)
    try:
        if not IS_CONTROL:
            start_call(read_with_sendfile, descriptor, 0, 3)
        write_file(cluster.get_path("vancouver-1", name), b"new", "ab")
        time.sleep(1)
        read = start_call(read_with_sendfile, descriptor, 3, 3)
        time.sleep(1)
    finally:
        os.kill(mount_pid, signal.SIGCONT)
    content = get_result(read, 30)
    report_result(content == b"new", "sendfile at the old end of file", content, b"new")


run_check(check_size)
