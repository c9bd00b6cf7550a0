#!/usr/bin/env python3
"""A site that format version 1 listed, but never ran, cannot be founded after the upgrade. It is removed and added instead.

The script follows docs/deployment.md. ROAMFS_PREVIOUS is the program of format version 1.
"""
import os

from operator_common import PROGRAM, list_node_names, poll_until, read_file, report_result, run_scenario, write_file


def run_upgrade(cluster):
    node_names = list_node_names("vancouver")
    cluster.start_nodes(*node_names)
    poll_until(lambda: cluster.describe_site("vancouver") == "serves", 20)
    write_file(cluster.start_mount("vancouver-ws", "vancouver") / "saved", b"before the upgrade")
    cluster.stop_mount("vancouver-ws")
    cluster.stop_nodes(*node_names)
    cluster.program = PROGRAM
    cluster.start_nodes(*node_names)
    poll_until(lambda: "tokyo" in cluster.describe_site("vancouver"), 20)
    cluster.run_admin_command("site", "remove", "tokyo", "--accept-loss")
    cluster.run_admin_command("site", "accept-disks", "vancouver")
    cluster.run_admin_command("site", "add", f"tokyo={cluster.allocate_addresses(3)}")
    for name in list_node_names("tokyo"):
        os.remove(cluster.admin_directory / "certs" / f"{name}.pem")  # It has the number of the removed node.
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    report_result("content at the added site", read_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved"), b"before the upgrade")


run_scenario(run_upgrade, ["vancouver", "tokyo"], program=os.environ["ROAMFS_PREVIOUS"])
