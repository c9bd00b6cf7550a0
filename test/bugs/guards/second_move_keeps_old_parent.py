#!/usr/bin/env python3
"""A directory that once got a second node ID does not follow later moves: `..` stays its old parent, and flock is granted twice.

Another mount moves work/shot to review/shot, and this mount runs `mkdir -p review/shot`. Only afterwards does a process
enter review/shot. The other mount then moves it to final/shot, and the first use of that name here is an open.

With --control, the mkdir is left out.
"""
import fcntl
import os
import time

from guards_common import *


def test_second_move(simulation):
    first_mount, second_mount = simulation.get_mount_point("vancouver-1"), simulation.get_mount_point("vancouver-2")
    for path in ("work/shot", "review", "final"):
        os.makedirs(f"{first_mount}/{path}")
    os.stat(f"{second_mount}/work/shot")
    os.rename(f"{first_mount}/work/shot", f"{first_mount}/review/shot")
    if not IS_CONTROL:
        os.makedirs(f"{second_mount}/review/shot", exist_ok=True)
    time.sleep(4)
    os.chdir(f"{second_mount}/review/shot")
    holder = os.open(".", os.O_RDONLY)
    fcntl.flock(holder, fcntl.LOCK_EX)
    os.rename(f"{first_mount}/review/shot", f"{first_mount}/final/shot")
    time.sleep(4)
    write_file("../output", b"content")
    parents = [name for name in ("review", "final") if os.path.exists(f"{first_mount}/{name}/output")]
    report_result(parents == ["final"], "directory that received ../output", parents, ["final"])
    contender = os.open(f"{second_mount}/final/shot", os.O_RDONLY)
    outcome = get_errno_name(fcntl.flock, contender, fcntl.LOCK_EX | fcntl.LOCK_NB)
    report_result(outcome == "EAGAIN", "second exclusive flock on the same mount", outcome, "EAGAIN")
    os.close(holder)
    os.close(contender)


run_test(test_second_move, "--sites", "1", "--mounts-per-site", "2")
