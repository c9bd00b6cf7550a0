"""Bytes that a caller outside the mount's PID namespace reads into a shared mapping are lost if the file is mapped again meanwhile.

A read that fails with EINTR is repeated. Control: the file is mapped again after the read has ended.
"""
from known_common import *

LENGTH = 1 << 18


def check_read(cluster):
    cluster.start_sites(rtt="300ms")
    input_name, output_name = cluster.create_file("input", b"n" * LENGTH), cluster.create_file("output", b"o" * LENGTH, site="tokyo")
    mount = cluster.mount_in_pid_namespace("tokyo")
    with open(cluster.get_path(mount, output_name), "r+b") as output, mmap.mmap(output.fileno(), LENGTH) as mapping, open(cluster.get_path(mount, input_name), "rb") as source:
        mapping.read()
        write_file(cluster.get_path("vancouver-1", input_name), b"n" * LENGTH)  # The read must cross the link.
        read = start_call(os.preadv, source.fileno(), [mapping], 0)
        get_result(read, 20 if IS_CONTROL else 0.1)
        mmap.mmap(output.fileno(), LENGTH).close()
        assert get_result(read, 20) == LENGTH, "the read failed"
        mapping.flush()
    count = read_file(cluster.get_path(mount, output_name)).count(b"n")
    report_result(count == LENGTH, "bytes of the read in the file", count, LENGTH)


run_check(check_read)
