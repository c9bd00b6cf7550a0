#!/usr/bin/env python3
"""A node that served in one restore and missed the next must be rebuilt once it is emptied, also if a node that missed the first one leads.

With --control, all nodes take part in the first restore.
"""
import os
import time

from operator_common import IS_CONTROL, Cluster, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file


def get_site(cluster: Cluster) -> dict:
    return cluster.get_status().get("tokyo", {})


def is_serving(cluster: Cluster) -> bool:
    site = get_site(cluster)
    return site.get("reachable") and not site.get("suspension") and not site["leaderless_shards"]


def restore_nodes(cluster: Cluster, backup_name: str, names: list) -> None:
    cluster.stop_nodes(*cluster.nodes)
    for name in names:
        copy_directory(cluster.directory / backup_name / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*names)
    time.sleep(4)
    cluster.run_admin_command("site", "accept-disks", "tokyo")
    wait_until(lambda: is_serving(cluster), "the restored site serves")
    time.sleep(3)


def check_restores(cluster: Cluster) -> None:
    node_names = list_node_names("tokyo")
    for backup_name in ("older", "newer"):
        cluster.start_nodes(*node_names)
        cluster.wait_until_healthy()
        time.sleep(3)
        cluster.stop_nodes(*node_names)
        copy_directory(cluster.directory / "data", cluster.directory / backup_name)
    restore_nodes(cluster, "newer", node_names if IS_CONTROL else ["tokyo-2", "tokyo-3"])
    restore_nodes(cluster, "older", ["tokyo-1", "tokyo-2"])
    mount_path, content = cluster.start_mount("workstation", "tokyo"), os.urandom(100_000)
    write_file(mount_path / "saved", content)
    cluster.start_nodes("tokyo-3")
    time.sleep(3)
    report_result("tokyo serves beside the other generation", bool(is_serving(cluster)), True)
    cluster.rebuild_missed_nodes("tokyo-3")
    is_rebuilt = poll_until(lambda: is_serving(cluster) and not get_site(cluster)["under_replicated_shards"], 30)
    print(cluster.run_admin_command("status", check=False).stdout, cluster.read_log("tokyo-3")[-1200:])
    report_result("tokyo-3 is rebuilt within 30 s", bool(is_rebuilt), True)
    report_result("the saved file is intact", read_file(cluster.start_mount("check", "tokyo") / "saved") == content, True)


run_scenario(check_restores, ["tokyo"], shard_count=1)
