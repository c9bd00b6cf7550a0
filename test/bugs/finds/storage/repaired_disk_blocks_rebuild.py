#!/usr/bin/env python3
"""A failed disk whose replicas have all been copied again must not block the rebuild of another node (O43, O13, O16).

One of tokyo-3's two disks fails, and the site becomes healthy again. tokyo-1 then dies, and tokyo-3 is restarted with SIGTERM. Both
survivors have every file on an online disk, so the drain of tokyo-1 to a new node must end within 60 s. --control leaves out the restart.
"""
from storage_common import *

TIMEOUT_S = 60


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "4")
    for node in cluster.nodes.values():
        node.create_disks(1600, 2, 1600)
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    for index in range(40):
        write_file(f"{mount.path}/{index}", generate_content(index, 100_000))
    node = cluster.nodes["tokyo-3"]
    node.disks[f"{node.root}/disk1"].shut_down()
    node.disks[f"{node.root}/disk1"].unmount()
    time.sleep(10)
    require_condition(wait_until(lambda: cluster.is_healthy() and cluster.run_fsck()["under_replicated"] == 0, 30), "the disk's replicas have not been copied")

    cluster.nodes["tokyo-1"].stop_process()
    if not IS_CONTROL:
        node.stop_process(signal.SIGTERM)
        node.start_node()
    time.sleep(8)
    added = cluster.add_node("tokyo")
    added.create_disks(1600, 2, 1600)
    added.start_node()
    time.sleep(3)
    try:
        exit_code = cluster.run_admin("node", "drain", "tokyo-1", timeout=TIMEOUT_S, check=False).returncode
    except subprocess.TimeoutExpired:
        exit_code = f"none after {TIMEOUT_S} s"
        log_event(cluster.run_admin("status", check=False).stdout, added.read_log()[-700:])
    report_result("exit code of the drain", exit_code, 0)


run_reproduction(reproduce)
