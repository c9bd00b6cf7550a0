"""A valid rename of a directory gives EINVAL, because the kernel has it above the target after another mount moved a directory between them.

The working directory is show/sequence/shot. Another mount moves sequence out of show. Then `mv /studio/show .` fails.
With --control, the same mount moves sequence. With --delay, the directory is an O_PATH descriptor, and the rename comes 10 s later.
"""
import os
import sys
import time

from clients_common import IS_CONTROL, report_check, run_check


def check_rename(simulation):
    mount, other_mount = simulation.get_mount_path("vancouver"), simulation.get_mount_path("vancouver" if IS_CONTROL else "tokyo")
    (mount / "show" / "sequence" / "shot").mkdir(parents=True)
    descriptor = os.open(mount / "show" / "sequence" / "shot", os.O_PATH)
    simulation.cleanup.callback(os.close, descriptor)
    if "--delay" not in sys.argv:
        os.chdir(descriptor)
        simulation.cleanup.callback(os.chdir, "/")
    (other_mount / "show" / "sequence").rename(other_mount / "sequence")
    time.sleep(10 if "--delay" in sys.argv else 0)
    try:
        result = os.rename(mount / "show", "archive", dst_dir_fd=descriptor)
    except OSError as error:
        result = error
    report_check(result is None, "error of the rename", result, None)


run_check(check_rename)
