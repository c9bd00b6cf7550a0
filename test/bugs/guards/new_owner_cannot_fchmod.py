#!/usr/bin/env python3
"""After a chown at another mount, the new owner's fchmod(2) on an older descriptor gives EPERM (bug 401).

The kernel compares the caller with its cached owner, without a request. With --control, the same mount makes the chown.
"""
import os

from guards_common import *

USER_ID = 61001


def test_fchmod(simulation):
    own, other = simulation.get_mount_point("vancouver-1"), simulation.start_mount("other", "vancouver")
    write_file(f"{own}/file", b"content", 0o644)
    with open(f"{own}/file", "rb") as file:
        os.chown(f"{own if IS_CONTROL else other}/file", USER_ID, USER_ID)
        os.seteuid(USER_ID)
        outcome = get_errno_name(os.fchmod, file.fileno(), 0o600)
        os.seteuid(0)
    report_result(outcome == "success", "fchmod of the new owner", outcome, "success")


run_test(test_fchmod, "--sites", "1")
