#!/usr/bin/env python3
"""After a restore of all nodes, one node that restarts on its disk from before the restore stops its whole site (G3, G15).

That is a machine which mounts its previous volume at a reboot. The two other nodes have served since the restore.
The disk has a later incarnation, because it replaced another one after the backup. --control leaves that replacement out.
"""
import os
import shutil
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, write_file


def run_restore(cluster):
    node_names, data_directory = list_node_names("tokyo", "london"), cluster.directory / "data"
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*node_names)
    copy_directory(data_directory, cluster.directory / "backup")
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    if not IS_CONTROL:
        cluster.stop_nodes("tokyo-3")
        shutil.rmtree(data_directory / "tokyo-3")
        cluster.start_nodes("tokyo-3")
        cluster.wait_until_healthy()
    write_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved", b"abandoned")
    time.sleep(3)
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*node_names)
    os.rename(data_directory, cluster.directory / "abandoned")
    copy_directory(cluster.directory / "backup", data_directory)
    cluster.start_restored_nodes(*node_names)
    cluster.wait_until_healthy()
    path = cluster.start_mount("tokyo-ws", "tokyo") / "saved"
    write_file(path, b"current")
    time.sleep(3)

    def replace_disk(source, destination):
        cluster.stop_nodes("tokyo-3")
        os.rename(data_directory / "tokyo-3", cluster.directory / destination)
        os.rename(cluster.directory / source, data_directory / "tokyo-3")
        cluster.start_nodes("tokyo-3")
        time.sleep(4)
        poll_until(lambda: read_file(path) == b"current", 12)
        print("     status:", cluster.describe_site("tokyo"))

    replace_disk("abandoned/tokyo-3", "current")
    report_result("read while tokyo-3 has its abandoned disk", read_file(path), b"current")
    replace_disk("current", "abandoned/tokyo-3")
    report_result("read after tokyo-3 has its current disk again", read_file(path), b"current")


run_scenario(run_restore, ["tokyo", "london"])
