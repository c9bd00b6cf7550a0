#!/usr/bin/env python3
"""A reverted machine overrules a running node with the current disk, if its directory was moved to another disk while that node was down.

While tokyo-3 is down, the other two nodes move to new disks. The site stops, and tokyo-1's machine gets a snapshot. tokyo-1 and tokyo-3 then save a new
version while tokyo-2 is down. tokyo-1 is reverted, and all three start. docs/backup.md: a wrong disk is detected by "a node that shares a shard with it".

--no-lag keeps tokyo-2 running during the save, so two current disks face one reverted disk.
--control leaves out the copy.
"""
import os
import shutil
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, read_file, report_result, run_scenario, write_file

HAS_LAG = "--no-lag" not in sys.argv


def save_version(cluster, content):
    write_file(cluster.start_mount("writer", "tokyo") / "saved", content)
    cluster.stop_mount("writer")


def check_revert(cluster):
    node_names, directory = list_node_names("tokyo"), cluster.get_data_directory("tokyo-1")
    witness_path, snapshot_directory = cluster.admin_directory / "certs" / "tokyo-1.pem.witness", cluster.directory / "snapshot"
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    save_version(cluster, b"version 1")

    cluster.stop_nodes(*node_names)
    if not IS_CONTROL:
        for name in ("tokyo-1", "tokyo-2"):
            copy_directory(cluster.get_data_directory(name).rename(cluster.directory / f"{name}.previous"), cluster.get_data_directory(name))
    cluster.start_nodes("tokyo-1", "tokyo-2")
    time.sleep(4)
    cluster.run_admin_command("site", "accept-disks", "tokyo")
    time.sleep(3)

    # A snapshot of the machine keeps the inode of `origin`, and the witness file.
    cluster.stop_nodes("tokyo-1", "tokyo-2")
    copy_directory(directory, snapshot_directory)
    (snapshot_directory / "origin").unlink()
    os.link(directory / "origin", snapshot_directory / "origin")
    witness_content = witness_path.read_bytes()

    cluster.start_nodes(*["tokyo-1", "tokyo-3"] if HAS_LAG else node_names)
    time.sleep(6)
    save_version(cluster, b"version 2")
    time.sleep(3)
    cluster.stop_nodes(*cluster.nodes)
    shutil.rmtree(directory)
    snapshot_directory.rename(directory)
    witness_path.write_bytes(witness_content)
    cluster.start_nodes("tokyo-3")
    time.sleep(1)
    cluster.start_nodes("tokyo-1", "tokyo-2")
    time.sleep(20)
    print(cluster.run_admin_command("status").stdout)
    actual = read_file(cluster.start_mount("reader", "tokyo") / "saved")
    # With a lagging node, a refusal is a correct answer too.
    report_result("the saved file", actual, b"version 2", actual == b"version 2" or HAS_LAG and str(actual).startswith("errno 113"))


run_scenario(check_revert, ["tokyo"], shard_count=1)
