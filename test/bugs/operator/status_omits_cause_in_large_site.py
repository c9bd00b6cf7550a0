#!/usr/bin/env python3
"""A restored node that starts late obeys a node that missed the restore, although their site serves. Three shards stay without a leader, and `status` names no cause.

docs/backup.md: "nothing that misses the restore can change or stop the restored cluster."
--control starts the absent node 10 s after the late one.
"""
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, report_result, run_scenario, wait_until

NODE_COUNT = 12
LATE_NAME, ABSENT_NAME = "tokyo-5", "tokyo-6"


def check_status(cluster):
    cluster.start_nodes(*list_node_names("tokyo", node_count=NODE_COUNT))
    cluster.run_admin_command("site", "add", f"london={cluster.allocate_addresses(3)}")
    cluster.start_nodes(*list_node_names("london"))
    cluster.wait_until_healthy()
    node_names, backup_directory = list(cluster.nodes), cluster.directory / "backup"
    cluster.stop_nodes(*node_names)
    copy_directory(cluster.directory / "data", backup_directory)
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*node_names)
    for name in node_names:
        if name != ABSENT_NAME:
            copy_directory(backup_directory / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*[name for name in node_names if name not in (LATE_NAME, ABSENT_NAME)])
    wait_until(lambda: cluster.describe_site("tokyo") == "serves", "tokyo serves")
    time.sleep(8)
    cluster.start_restored_nodes(LATE_NAME, begins_generation=False)
    time.sleep(10 if IS_CONTROL else 0)
    cluster.start_nodes(ABSENT_NAME)
    time.sleep(30)
    output = cluster.run_admin_command("status").stdout
    print(output)
    report_result("all shards have a leader, or `status` names the cause", "has seen a state" in output or not cluster.get_status()["tokyo"]["leaderless_shards"], True)


run_scenario(check_status, ["tokyo"], node_count=NODE_COUNT, shard_count=12)
