"""After another mount's append, copy_file_range into the last page of the same file copies more bytes than the file had.

Control: the append uses the same mount.
"""
from known_common import *


def check_count(cluster):
    cluster.start_sites()
    relative_path = cluster.create_file("log", b"header\n")
    descriptor = os.open(cluster.get_path("tokyo-1", relative_path), os.O_RDWR)
    time.sleep(1)
    write_file(cluster.get_path("tokyo-1" if IS_CONTROL else "vancouver-1", relative_path), b"other\n", "ab")
    byte_count = os.copy_file_range(descriptor, descriptor, 1000, 0, 2000)
    report_result(byte_count == 13, "copied bytes", byte_count, 13)


run_check(check_count)
