#!/usr/bin/env python3
"""getcwd(2) returns the old path after another mount's rename of the working directory has returned (bug 410).

The kernel answers it from its dentries, without a request. With --control, the same mount renames the directory.
"""
import os

from guards_common import *


def test_getcwd(simulation):
    own, other = simulation.get_mount_point("vancouver-1"), simulation.start_mount("other", "vancouver")
    os.makedirs(f"{own}/old/shot")
    os.mkdir(f"{own}/new")
    os.chdir(f"{own}/old/shot")
    mover = own if IS_CONTROL else other
    os.rename(f"{mover}/old/shot", f"{mover}/new/shot")
    try:
        path = os.path.relpath(os.getcwd(), own)
    except OSError as error:
        path = error.strerror
    report_result(path == "new/shot", "getcwd after the rename", path, "new/shot")


run_test(test_getcwd, "--sites", "1")
