"""pwritev2(2) with RWF_NOAPPEND on an O_APPEND descriptor succeeds, but its bytes go to the end of the file.

Needs Linux 6.9. There is no fault and only one mount. With --control, the descriptor has no O_APPEND during that call.
"""
import fcntl
import os

from clients_common import IS_CONTROL, report_check, require_condition, run_check

RWF_NOAPPEND = 0x20
EXPECTED_CONTENT = b"count=1\nrecord\n"


def write_log(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND)
    os.write(descriptor, b"count=0\nrecord\n")
    os.fsync(descriptor)
    if IS_CONTROL:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    require_condition(os.pwritev(descriptor, [b"count=1\n"], 0, RWF_NOAPPEND) == 8, "pwritev2 was short")
    os.fsync(descriptor)
    os.close(descriptor)


def check_write(simulation):
    write_log(simulation.work_directory / "log")
    require_condition((simulation.work_directory / "log").read_bytes() == EXPECTED_CONTENT, "the local file system ignores RWF_NOAPPEND")
    write_log(simulation.get_mount_path("vancouver") / "log")
    content = (simulation.get_mount_path("tokyo") / "log").read_bytes()
    report_check(content == EXPECTED_CONTENT, "content after fsync and close", content, EXPECTED_CONTENT)


run_check(check_write)
