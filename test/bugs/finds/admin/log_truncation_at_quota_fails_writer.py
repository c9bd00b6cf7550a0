#!/usr/bin/env python3
"""At a byte quota, `: >log` or logrotate's copytruncate makes the descriptor of the program that appends to the log fail for good.

The program has a buffered line when the log is emptied. That line precedes the truncation, so nothing is lost, and the file may regain its size.

--control truncates by path, from a process without a descriptor.
"""
from admin_common import *


def truncate_log(path):
    if IS_CONTROL:
        os.truncate(path, 0)
    else:
        os.close(os.open(path, os.O_WRONLY | os.O_TRUNC))


def test(simulation):
    show = f"{simulation.get_mount_point('vancouver-1')}/show"
    make_directory(show, 0o777)
    write_file(f"{show}/log", b"o" * (2 << 20))
    simulation.run_roamfs("quota", "set", show, "--bytes", "1MiB", check=True)
    time.sleep(6)
    trigger_reader, trigger_writer = os.pipe()  # The helper is forked first, so that it inherits no descriptor of the log.
    helper = UserProcess(0, lambda: os.read(trigger_reader, 1) and get_errno_name(truncate_log, f"{show}/log"))
    descriptor = os.open(f"{show}/log", os.O_WRONLY | os.O_APPEND)
    os.write(descriptor, b"before\n")
    os.write(trigger_writer, b"x")
    require_condition((outcome := helper.get_result()) == "success", f"the truncation gave {outcome}")
    time.sleep(8)  # The tree is now empty, and below its quota.
    outcomes = [get_errno_name(os.write, descriptor, b"after\n"), get_errno_name(os.close, descriptor)]
    report_result(outcomes == ["success"] * 2, "write and close 8 s after the truncation", outcomes, "success")
    content = read_file(f"{show}/log")
    report_result(content == b"after\n", "content", content[:20], b"after\n")


run_test(test, "--sites", "1")
