"""From a caller outside the mount's PID namespace, a write with RWF_NOAPPEND at the size that its kernel has cached is appended
if another mount has extended the file. The request equals that of an ordinary append. An error passes.

Control: the mount can read the caller's system call.
"""
from known_common import *

RWF_NOAPPEND = 0x20


def check_write(cluster):
    cluster.start_sites(rtt="10ms")
    name = cluster.create_file("log", b"head")
    descriptor = os.open(cluster.get_path("tokyo-1" if IS_CONTROL else cluster.mount_in_pid_namespace("tokyo"), name), os.O_WRONLY | os.O_APPEND)
    write_file(cluster.get_path("vancouver-1", name), b"old", "ab")
    result = try_call(os.pwritev, descriptor, [b"new"], 4, RWF_NOAPPEND)
    os.close(descriptor)
    content, expected = read_file(cluster.get_path("vancouver-1", name)), b"headnew" if result == 3 else b"headold"
    report_result(content == expected, "content after the write with RWF_NOAPPEND", content, expected)


run_check(check_write)
