#!/usr/bin/env python3
"""A restore of another user's snapshot fails, and leaves a staging tree that only root can delete.

--control gives the files to the restoring user.
"""
import os
import shutil
import subprocess

from operator_common import IS_CONTROL, list_node_names, report_result, run_scenario, write_file

USER_ID, OTHER_USER_ID = 1000, 1001


def run_restore(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    program = shutil.copy(cluster.program, cluster.directory / "roamfs")
    os.makedirs(tokyo / "work/shot")
    write_file(tokyo / "work/shot/rig.usd", b"monday")
    for path in ("work", "work/shot", "work/shot/rig.usd"):
        os.chown(tokyo / path, USER_ID if IS_CONTROL else OTHER_USER_ID, USER_ID)
    cluster.run_command("seal", tokyo / "work", "--as", tokyo / "snapshot")
    os.mkdir(tokyo / "home")
    os.chown(tokyo / "home", USER_ID, USER_ID)
    for target in ("home/absent", "home"):
        restore = subprocess.run([program, "restore", "snapshot", target], user=USER_ID, group=USER_ID, extra_groups=[], cwd=tokyo,
                                 capture_output=True, text=True, timeout=60)
        print(f"     the restore to {target} exited with {restore.returncode} and printed {restore.stderr!r}")
        report_result("staging directories", [name for name in os.listdir(tokyo / "home") if name.startswith(".roamfs-restore-")], [])


run_scenario(run_restore, ["tokyo"])
