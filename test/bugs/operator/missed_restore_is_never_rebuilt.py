#!/usr/bin/env python3
"""A node that missed a restore is never rebuilt if it had got new replicas since the backup.

After the backup, the disk of tokyo-3 is replaced, so its replicas get higher IDs. The machine is down during the restore. At its return
the restored groups allocate those IDs again, and it refuses each snapshot as one for a removed replica. `status` shows it as `up`.
It is now refused, and must be rebuilt once it is emptied.

--control leaves out the replacement of the disk.
"""
import shutil
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, report_result, run_scenario, wait_until

ALL_NODES, ABSENT_NODE = list_node_names("vancouver", "tokyo"), "tokyo-3"
RESTORED_NODES = [name for name in ALL_NODES if name != ABSENT_NODE]


def is_serving(cluster):
    sites = cluster.get_status().values()
    return sites and all(site["reachable"] and not site["leaderless_shards"] and not site.get("suspension") for site in sites)


def run_restore(cluster):
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*ALL_NODES)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.stop_nodes(ABSENT_NODE)
        shutil.rmtree(cluster.get_data_directory(ABSENT_NODE))
        cluster.start_nodes(ABSENT_NODE)
    time.sleep(3)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*ALL_NODES)
    for name in RESTORED_NODES:
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*RESTORED_NODES)
    wait_until(lambda: is_serving(cluster), "both restored sites serve")
    cluster.start_nodes(ABSENT_NODE)
    time.sleep(3)
    cluster.rebuild_missed_nodes(ABSENT_NODE)
    poll_until(lambda: not cluster.get_status()["tokyo"]["under_replicated_shards"], 25)
    print(f"snapshots refused for a removed replica: {sum(cluster.read_log(name).count('has been removed') for name in RESTORED_NODES)}")
    report_result("under-replicated shards of tokyo", cluster.get_status()["tokyo"]["under_replicated_shards"], [])


run_scenario(run_restore, ["vancouver", "tokyo"])
