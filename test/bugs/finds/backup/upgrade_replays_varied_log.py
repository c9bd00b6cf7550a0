#!/usr/bin/env python3
"""A node that applies a varied log of an earlier program after the upgrade gets the same rows as the nodes that applied it before.

The earlier program is $ROAMFS_FORMAT_3, or $ROAMFS_FORMAT_4 with --format-4. One node of each site is down while it runs.
With --repair, $ROAMFS_FORMAT_4, the program of commit e8c9515e, runs in between and makes the replicas diverge. `fsck --repair` must then succeed.
"""
import fcntl
import os
import sys
import time

import backup_common
from backup_common import *

CURRENT_PROGRAM = PROGRAM


def change_tree(root):
    os.makedirs(f"{root}/work/shot/deep", mode=0o700)
    os.mkdir(f"{root}/approved", mode=0o700)
    for name, length in ("inline", 100), ("large", 300_000):
        path = f"{root}/work/shot/{name}"
        with open(path, "wb") as file:
            file.write(os.urandom(length))
        with open(path, "r+b") as file:
            for operation in fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN:
                fcntl.flock(file, operation)
                fcntl.lockf(file, operation)
            os.pwrite(file.fileno(), b"changed", 2 * length)
        os.setxattr(path, "user.tag", b"value")
        os.link(path, path + ".link")
        os.symlink(name, path + ".symlink")
        os.chown(path, 1000, 1000)
        os.chmod(path, 0o2755)
        os.truncate(path, length // 2)
    os.rename(f"{root}/work/shot/inline", f"{root}/work/shot/large.link")
    os.truncate(f"{root}/work/shot/inline.link", 0)
    os.unlink(f"{root}/work/shot/inline.link")
    os.chmod(f"{root}/approved", 0o755)
    os.chown(f"{root}/work/shot/deep", 1000, 1000)
    os.rename(f"{root}/work/shot", f"{root}/approved/shot")
    os.rmdir(f"{root}/work")
    require_roamfs("move", f"{root}/approved", "--to", "tokyo", "--wait")
    require_roamfs("seal", f"{root}/approved/shot", "--as", f"{root}/snapshot")
    require_roamfs("seal", f"{root}/approved/shot")
    require_roamfs("unseal", f"{root}/approved/shot")
    require_roamfs("move", f"{root}/approved", "--to", "vancouver", "--wait")
    require_roamfs("hold", f"{root}/approved", "--at", "vancouver")


def check_upgrade(simulation):
    vancouver = simulation.get_mount_path("vancouver")

    def restart_with(program):
        simulation.run_command("down")
        backup_common.PROGRAM = program
        simulation.run_command("up", "--detach")
        time.sleep(10)

    def list_findings(*flags):
        result = run_roamfs("fsck", vancouver, *flags)
        return result.returncode, [line for line in result.stdout.splitlines() if line.startswith("shard")]

    for node in "vancouver-3", "tokyo-3":
        simulation.run_command("node", "kill", node)
    for index in range(3):
        change_tree(f"{vancouver}/{index}")
    time.sleep(2)
    if "--repair" in sys.argv:
        restart_with(os.environ["ROAMFS_FORMAT_4"])
    restart_with(CURRENT_PROGRAM)
    if "--repair" in sys.argv:
        report_result("exit status of fsck before the repair", list_findings()[0], 1)
        report_result("exit status of fsck --repair", list_findings("--repair")[0], 0)
        time.sleep(2)
    report_result("exit status and findings of fsck", list_findings(), (0, []))


backup_common.PROGRAM = os.environ["ROAMFS_FORMAT_4" if "--format-4" in sys.argv else "ROAMFS_FORMAT_3"]
run_script(check_upgrade, "--sites", 2, "--shards", 4)
