#!/usr/bin/env python3
"""A node that has been down since the backup takes the log of one that missed the restore, and brings it into the restored site.

The shard is on tokyo-1 to tokyo-3, and the site map on tokyo-5, tokyo-1 and tokyo-2. tokyo-3 is not started after the backup, and tokyo-2 misses the restore.
Those two run while the restored nodes are down. With --late-copy, tokyo-3 starts on its copy. With --control, tokyo-2 stays down.
"""
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

NODE_NAMES, RESTORED_NAMES = list_node_names("tokyo", node_count=5), ["tokyo-1", "tokyo-4", "tokyo-5"]


def has_shard_leader(cluster):
    return cluster.describe_site("tokyo") == "serves" and not cluster.get_status()["tokyo"]["leaderless_shards"]


def save_version(cluster, content):
    wait_until(lambda: has_shard_leader(cluster), "the shard has a leader")
    write_file(cluster.start_mount("workstation", "tokyo") / "saved", content)
    cluster.stop_mount("workstation")


def read_version(cluster):
    content = read_file(cluster.start_mount("workstation", "tokyo") / "saved")
    cluster.stop_mount("workstation")
    return content


def start_on_copies(cluster, *names, begins_generation=False):
    for name in names:
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*names, begins_generation=begins_generation)
    time.sleep(4)


def check_restore(cluster):
    cluster.start_nodes(*NODE_NAMES)
    cluster.wait_until_healthy()
    save_version(cluster, b"backup")
    cluster.stop_nodes(*NODE_NAMES)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    cluster.start_nodes("tokyo-2", *RESTORED_NAMES)
    save_version(cluster, b"abandoned")
    cluster.stop_nodes(*cluster.nodes)

    start_on_copies(cluster, *RESTORED_NAMES, begins_generation=True)
    cluster.run_admin_command("site", "accept-disks", "tokyo", check=False)
    wait_until(lambda: cluster.describe_site("tokyo") == "serves", "the restored site is admitted")
    time.sleep(3)
    cluster.stop_nodes(*cluster.nodes)
    if "--late-copy" in sys.argv:
        cluster.start_nodes("tokyo-1")
        start_on_copies(cluster, "tokyo-3")
        cluster.stop_nodes("tokyo-1")
    else:
        cluster.start_nodes("tokyo-3")
    if not IS_CONTROL:
        cluster.start_nodes("tokyo-2")
        time.sleep(10)
        cluster.stop_nodes("tokyo-2")
    cluster.start_nodes(*RESTORED_NAMES)
    if poll_until(lambda: has_shard_leader(cluster), 10):
        report_result("the file in the restored site", read_version(cluster), b"backup")
    else:
        status = cluster.run_admin_command("status", check=False).stdout
        report_result("the cause in `status`", status, "the disk of tokyo-3 lacks", "the disk of tokyo-3 lacks" in status)

    cluster.stop_nodes("tokyo-3")
    start_on_copies(cluster, "tokyo-2", "tokyo-3")
    poll_until(lambda: has_shard_leader(cluster), 20)
    report_result("the file after the restore of all nodes", read_version(cluster), b"backup")


run_scenario(check_restore, ["tokyo"], node_count=5, shard_count=1)
