#!/usr/bin/env python3
"""One node that missed a restore tells another restored site that it was removed, which suspends that site for good.

After the backup, london is lost and removed. Both sites are then restored, with the backup's cluster file, while tokyo-3 is down, and london saves a file.
Then tokyo's two running nodes crash, and tokyo-3 boots 10 s before them.
docs/backup.md: "nothing that misses the restore can change or stop the restored cluster."

--no-crash has no fault after the restore: tokyo-3 returns when london's restored nodes have started and tokyo's have not yet.
--majority starts all of tokyo's abandoned disks beside london's copies, and restores tokyo only then.
--control boots tokyo-3 only when tokyo serves again.
"""
import os
import shutil
import signal
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

SITE_NAMES = ["tokyo", "london"]
HAS_MAJORITY = "--majority" in sys.argv
HAS_CRASH = "--no-crash" not in sys.argv and not HAS_MAJORITY


def are_sites_serving(cluster):
    sites = cluster.get_status().values()
    return len(sites) == len(SITE_NAMES) and all(site["reachable"] and not site.get("suspension") and not site["leaderless_shards"] for site in sites)


def save_at_london(cluster, content):
    directory = cluster.start_mount("writer", "london") / "shot"
    directory.mkdir()
    write_file(directory / "saved", content)
    cluster.stop_mount("writer")


def check_restore(cluster):
    node_names, content = list_node_names(*SITE_NAMES), os.urandom(100_000)
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    if not HAS_CRASH:
        save_at_london(cluster, content)
    cluster.stop_nodes(*node_names)
    backup_directory, backup_cluster_file = cluster.directory / "backup", cluster.cluster_file.read_text()
    copy_directory(cluster.directory / "data", backup_directory)
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    cluster.destroy_site("london")

    abandoned_names = list_node_names("tokyo") if HAS_MAJORITY else ["tokyo-3"]
    cluster.stop_nodes(*cluster.nodes)
    for name in node_names:
        if name not in abandoned_names:
            copy_directory(backup_directory / name, cluster.get_data_directory(name))
    cluster.cluster_file.write_text(backup_cluster_file)
    cluster.start_restored_nodes(*list_node_names("london"))
    if HAS_MAJORITY:
        if not IS_CONTROL:
            cluster.start_nodes(*abandoned_names)
            time.sleep(8)
            report_result("london has logged its removal", "was removed" in cluster.read_log("london-1"), False)
        cluster.stop_nodes(*cluster.nodes)
        for name in abandoned_names:
            copy_directory(backup_directory / name, cluster.get_data_directory(name))
        cluster.start_restored_nodes(*abandoned_names, begins_generation=False)
        cluster.start_nodes(*list_node_names("london"))
        return check_london(cluster, "after-restore", content)
    if HAS_CRASH:
        cluster.start_restored_nodes("tokyo-1", "tokyo-2", begins_generation=False)
        wait_until(lambda: are_sites_serving(cluster), "the restored sites serve")
        save_at_london(cluster, content)
        cluster.stop_nodes("tokyo-1", "tokyo-2", signal_number=signal.SIGKILL)
    if not IS_CONTROL:
        cluster.start_nodes("tokyo-3")
    time.sleep(10)
    report_result("the sites in `status`", list(cluster.get_status()), SITE_NAMES)
    if HAS_CRASH:
        cluster.start_nodes("tokyo-1", "tokyo-2")
    else:
        cluster.start_restored_nodes("tokyo-1", "tokyo-2", begins_generation=False)
    if IS_CONTROL:
        wait_until(lambda: are_sites_serving(cluster), "the sites serve")
        cluster.start_nodes("tokyo-3")
    time.sleep(5)
    check_london(cluster, "first-check", content)

    # The remedy of docs/backup.md, and `site accept-disks`.
    cluster.stop_nodes(*cluster.nodes)
    shutil.rmtree(cluster.get_data_directory("tokyo-3"))
    cluster.start_nodes(*node_names)
    time.sleep(5)
    cluster.run_admin_command("site", "accept-disks", "london", check=False)
    check_london(cluster, "second-check", content)


def check_london(cluster, mount_name, content):
    poll_until(lambda: are_sites_serving(cluster), 10)
    report_result(f"{mount_name}: london", cluster.describe_site("london"), "serves")
    actual = read_file(cluster.start_mount(mount_name, "tokyo") / "shot" / "saved")
    report_result(f"{mount_name}: london's saved file", "intact" if actual == content else actual[:60], "intact")


run_scenario(check_restore, SITE_NAMES, shard_count=1)
