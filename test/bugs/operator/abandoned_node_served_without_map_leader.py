#!/usr/bin/env python3
"""A node that missed a restore replaces the restored history, if it had served since the backup only without a leader of the site map group.

The root directory is on tokyo-1 to tokyo-3, and the site map on tokyo-5, tokyo-1 and tokyo-2. tokyo-1 and tokyo-5 are not started after the backup.
The site is restored while tokyo-3 is down, which returns after a crash of tokyo-2 and tokyo-4. With --control, tokyo-5 runs after the backup.
"""
import signal
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, report_result, run_scenario

NODE_NAMES = list_node_names("tokyo", node_count=5)
ABANDONED_MODE, SAVED_MODE = 0o777, 0o750


def set_root_mode(cluster, mode):
    cluster.start_mount("workstation", "tokyo").chmod(mode)
    cluster.stop_mount("workstation")


def check_restore(cluster):
    cluster.start_nodes(*NODE_NAMES)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*NODE_NAMES)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    for _ in range(3):  # Each restart advances the terms.
        cluster.start_nodes("tokyo-2", "tokyo-3", "tokyo-4", *["tokyo-5"] * IS_CONTROL)
        time.sleep(6)
        if (cause := cluster.describe_site("tokyo")) == "serves":
            set_root_mode(cluster, ABANDONED_MODE)
        else:
            report_result("the cause in `status`", cause, "the voters of the site map", "tokyo-5" in cause)
        cluster.stop_nodes(*cluster.nodes)

    restored_names = [name for name in NODE_NAMES if name != "tokyo-3"]
    for name in restored_names:
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*restored_names)
    time.sleep(4)
    cluster.run_admin_command("site", "accept-disks", "tokyo")
    set_root_mode(cluster, SAVED_MODE)
    cluster.stop_nodes("tokyo-2", "tokyo-4", signal_number=signal.SIGKILL)
    cluster.start_nodes("tokyo-3")
    time.sleep(8)
    cluster.start_nodes("tokyo-2", "tokyo-4")
    time.sleep(5)
    poll_until(lambda: not cluster.get_status()["tokyo"]["leaderless_shards"], 20)
    report_result("the mode of the root directory", oct(cluster.start_mount("workstation", "tokyo").stat().st_mode & 0o777), oct(SAVED_MODE))


run_scenario(check_restore, ["tokyo"], node_count=5, shard_count=5)
