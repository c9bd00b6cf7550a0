"""If the mount point is a symbolic link, `roamfs mount` covers a live mount, and cannot replace a killed one.

With --control, the command gets the link's target.
"""
import os
import subprocess
import time

from guards_common import *


def test_mount_point(simulation):
    mount_point = simulation.start_mount("studio", "vancouver")
    first_mount = simulation.mount_processes[0][0]
    os.symlink(mount_point, link := f"{simulation.directory}/link")
    prefix = f"{simulation.state_directory}/private/mount-vancouver-1"

    def try_mount():
        result = simulation.run_roamfs("mount", "--background", "--log-file", f"{simulation.directory}/log", "--cluster", f"{prefix}.toml",
                                       "--cert", f"{prefix}.pem", mount_point if IS_CONTROL else link)
        if result.returncode == 0:
            time.sleep(1)
            subprocess.run(["umount", mount_point], check=True)
        return result.returncode, result.stderr.strip()

    outcome = try_mount()
    report_result("already mounted" in outcome[1], "second mount over a live one", outcome, "'roamfs is already mounted there'")
    first_mount.kill()
    first_mount.wait()
    time.sleep(4)
    outcome = try_mount()
    report_result(outcome[0] == 0, "mount after the first was killed", outcome, "exit status 0")


run_test(test_mount_point, "--sites", "1")
