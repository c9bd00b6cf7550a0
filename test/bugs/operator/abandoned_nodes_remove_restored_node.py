#!/usr/bin/env python3
"""Nodes that missed a restore make a restored node adopt their abandoned `node remove`, and exit at each start.

tokyo has five nodes, all of them in the backup. After the backup, tokyo-1 and tokyo-2 are drained and removed. The cluster is restored, with the backup's
cluster file, while tokyo-4 and tokyo-5 are down, and saves a file. Then tokyo-3 crashes, the two absent nodes boot, and tokyo-3 restarts.
docs/backup.md: "nothing that misses the restore can change or stop the restored cluster."

--paused has two sites and no crash. Only tokyo-5 misses the restore, because it is paused, and then resumes.
--control drains tokyo-1 and tokyo-2 without removing them.
"""
import os
import signal
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

IS_PAUSED = "--paused" in sys.argv
SITE_NAMES = ["tokyo", "london"] if IS_PAUSED else ["tokyo"]


def are_sites_serving(cluster):
    sites = cluster.get_status().values()
    return len(sites) == len(SITE_NAMES) and all(site["reachable"] and not site.get("suspension") and not site["leaderless_shards"] for site in sites)


def check_restore(cluster):
    node_names, absent_names = list_node_names(*SITE_NAMES, node_count=5), ["tokyo-5"] if IS_PAUSED else ["tokyo-4", "tokyo-5"]
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*node_names)
    backup_directory, backup_cluster_file = cluster.directory / "backup", cluster.cluster_file.read_text()
    copy_directory(cluster.directory / "data", backup_directory)
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    for name in ("tokyo-1", "tokyo-2"):
        cluster.run_admin_command("node", "drain", name)
        if not IS_CONTROL:
            cluster.run_admin_command("node", "remove", name)
            cluster.nodes.pop(name).wait(30)

    if IS_PAUSED:
        cluster.nodes["tokyo-5"].send_signal(signal.SIGSTOP)
    cluster.stop_nodes(*[name for name in cluster.nodes if not IS_PAUSED or name != "tokyo-5"])
    restored_names = [name for name in node_names if name not in absent_names]
    for name in restored_names:
        copy_directory(backup_directory / name, cluster.get_data_directory(name))
    cluster.cluster_file.write_text(backup_cluster_file)
    cluster.start_restored_nodes(*restored_names)
    if len(SITE_NAMES) == 1:
        time.sleep(4)
        cluster.run_admin_command("site", "accept-disks", "tokyo")
    wait_until(lambda: are_sites_serving(cluster), "the restored sites serve")
    content = os.urandom(100_000)
    write_file(cluster.start_mount("writer", "tokyo") / "saved", content)
    cluster.stop_mount("writer")
    time.sleep(3)

    if IS_PAUSED:
        cluster.nodes["tokyo-5"].send_signal(signal.SIGCONT)
    else:
        cluster.stop_nodes("tokyo-3", signal_number=signal.SIGKILL)
        cluster.start_nodes(*absent_names)
        time.sleep(12)
        cluster.start_nodes("tokyo-3")
    time.sleep(8)
    check_site(cluster, "first-check", content)

    # The remedy of docs/backup.md.
    cluster.stop_nodes(*cluster.nodes)
    for name in absent_names:
        cluster.get_data_directory(name).rename(cluster.directory / f"{name}.abandoned")
    cluster.start_nodes(*node_names)
    check_site(cluster, "second-check", content)


def check_site(cluster, mount_name, content):
    report_result(f"{mount_name}: all sites serve", bool(poll_until(lambda: are_sites_serving(cluster), 15)), True)
    exits = {name: cluster.read_log(name).splitlines()[-1] for name, process in cluster.nodes.items() if process.poll() is not None}
    report_result(f"{mount_name}: nodes that have exited", exits, {})
    print(cluster.run_admin_command("status", check=False).stdout)
    actual = read_file(cluster.start_mount(mount_name, "tokyo") / "saved")
    report_result(f"{mount_name}: the saved file", "intact" if actual == content else actual[:60], "intact")


run_scenario(check_restore, SITE_NAMES, node_count=5, shard_count=1)
