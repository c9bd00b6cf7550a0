#!/usr/bin/env python3
"""After a restore, one node that returns on its previous disk stops the whole serving site (G3, G15).

The cluster is restored from a backup, with all nodes, and serves. tokyo-3 then restarts on the directory that it had before the restore, as
after a reboot that mounts the previous volume. Its objections make tokyo-1 and tokyo-2 ignore all Raft messages, although they are
serving and tokyo-3 knows from its witness file that its own disk is wrong. Stopping tokyo-3, or giving it its current disk, does not end that.

--control restarts tokyo-3 on the backup, which is outdated too, but is no other history.
"""
import os
import shutil
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, read_file, report_result, run_scenario, write_file

ALL_NODES, WRONG_NODE = list_node_names("vancouver", "tokyo"), "tokyo-3"
CONTENT = b"saved after the restore"


def run_restore(cluster):
    data, backup, abandoned = (cluster.directory / name for name in ("data", "backup", "abandoned"))
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*ALL_NODES)
    copy_directory(data, backup)
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    write_file(cluster.start_mount("tokyo-ws", "tokyo") / "abandoned", b"abandoned by the restore")
    time.sleep(2)
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*ALL_NODES)
    os.rename(data, abandoned)
    copy_directory(backup, data)
    cluster.start_restored_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    path = cluster.start_mount("tokyo-ws", "tokyo") / "shot/scene.usd"
    os.mkdir(path.parent)
    write_file(path, CONTENT)

    time.sleep(3)
    cluster.stop_nodes(WRONG_NODE)
    os.rename(data / WRONG_NODE, cluster.directory / "current")
    os.rename((backup if IS_CONTROL else abandoned) / WRONG_NODE, data / WRONG_NODE)
    cluster.start_nodes(WRONG_NODE)
    time.sleep(12)
    report_result(f"{WRONG_NODE} refuses the disk", "it has cluster generation" in cluster.read_log(WRONG_NODE), True)
    print(f"tokyo: {cluster.describe_site('tokyo')}")
    report_result(f"the file while {WRONG_NODE} runs on a wrong disk", read_file(path), CONTENT)
    cluster.stop_nodes(WRONG_NODE)
    time.sleep(3)
    report_result(f"the file after {WRONG_NODE} has stopped", read_file(path), CONTENT)
    shutil.rmtree(data / WRONG_NODE)
    os.rename(cluster.directory / "current", data / WRONG_NODE)
    cluster.start_nodes(WRONG_NODE)
    time.sleep(8)
    print(f"tokyo: {cluster.describe_site('tokyo')}")
    report_result("the file while all nodes run on their current disks", read_file(path), CONTENT)


run_scenario(run_restore, ["vancouver", "tokyo"])
