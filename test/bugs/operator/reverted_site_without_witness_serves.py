#!/usr/bin/env python3
"""A site whose machines are reverted as a whole, with their witness files and boot IDs, serves old content if no other site answers.

Every bit that its nodes can read is that of a correct earlier start; see journal/bugs/106-old-disks.md.
--control reverts only the data directories.
"""
import os
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, read_file, report_result, run_scenario, write_file

NODES = list_node_names("tokyo")


def run_rollback(cluster):
    cluster.start_nodes(*NODES)
    cluster.wait_until_healthy()
    path = cluster.start_mount("tokyo-ws", "tokyo") / "scene.usd"
    write_file(path, b"version 1")
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*NODES)
    witnesses = {path: path.read_bytes() for path in (cluster.admin_directory / "certs").glob("*.witness")}
    # A snapshot of a block device keeps the inode of the file "origin", like the hard link.
    data, snapshot = cluster.directory / "data", cluster.directory / "snapshot"
    copy_directory(data, snapshot)
    for name in NODES:
        os.remove(snapshot / name / "origin")
        os.link(data / name / "origin", snapshot / name / "origin")
    cluster.start_nodes(*NODES)
    cluster.wait_until_healthy()
    cluster.start_mount("tokyo-ws", "tokyo")
    write_file(path, b"version 2")
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*NODES)

    data.rename(cluster.directory / "current")
    snapshot.rename(data)
    for witness_path, content in {} if IS_CONTROL else witnesses.items():
        witness_path.write_bytes(content)
    cluster.start_nodes(*NODES)
    time.sleep(4)
    cluster.start_mount("tokyo-ws", "tokyo")
    content = read_file(path)
    report_result("read from the reverted machines", content, "an error", isinstance(content, str))


run_scenario(run_rollback, ["tokyo"])
