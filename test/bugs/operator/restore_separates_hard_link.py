#!/usr/bin/env python3
"""`roamfs restore` brings a missing hard link back as a separate file, although its other name has survived unchanged.

A later write to one name then does not reach the other. --control deletes both names.
"""
import os

from operator_common import IS_CONTROL, list_node_names, read_file, report_result, run_scenario, write_file


def run_restore(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    work = tokyo / "work"
    os.mkdir(work)
    write_file(work / "rig.usd", b"monday")
    os.link(work / "rig.usd", work / "link.usd")
    cluster.run_command("seal", work, "--as", tokyo / "snapshot")
    os.unlink(work / "link.usd")
    if IS_CONTROL:
        os.unlink(work / "rig.usd")
    cluster.run_command("restore", tokyo / "snapshot", work)
    write_file(work / "rig.usd", b"friday")
    report_result("content of the restored link", read_file(work / "link.usd"), b"friday")


run_scenario(run_restore, ["tokyo"])
