#!/usr/bin/env python3
"""A node that kept running while it was isolated passes its admission to two peers that return on old copies.

tokyo-3 is paused. tokyo-1 and tokyo-2 are backed up, save a new version of a file, and are restored by mistake. tokyo-3 resumes.
The site then serves the old version without `site accept-disks`, which a cluster of one site needs after each restore.

--cut adds a second site, which is down at the restore. --control stops tokyo-3 for the restore.
"""
import os
import signal
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

SITE_NAMES = ["tokyo"] + ["vancouver"] * ("--cut" in sys.argv)
RESTORED_NODES = ["tokyo-1", "tokyo-2"]


def run_restore(cluster):
    cluster.start_nodes(*list_node_names(*SITE_NAMES))
    cluster.wait_until_healthy()
    path = cluster.start_mount("tokyo-ws", "tokyo") / "scene.usd"
    write_file(path, b"version 1")
    cluster.nodes["tokyo-3"].send_signal(signal.SIGSTOP)
    cluster.stop_nodes(*RESTORED_NODES)
    for name in RESTORED_NODES:
        copy_directory(cluster.get_data_directory(name), cluster.directory / name)
    cluster.start_nodes(*RESTORED_NODES)
    wait_until(lambda: cluster.describe_site("tokyo") == "serves" and read_file(path) == b"version 1", "tokyo serves with two nodes")
    write_file(path, b"version 2")
    time.sleep(2)
    cluster.stop_mount("tokyo-ws")

    cluster.stop_nodes(*RESTORED_NODES, *list_node_names(*SITE_NAMES[1:]))
    for name in RESTORED_NODES:
        os.rename(cluster.get_data_directory(name), cluster.directory / f"{name}.current")
        os.rename(cluster.directory / name, cluster.get_data_directory(name))
    if IS_CONTROL:
        cluster.stop_nodes("tokyo-3", signal_number=signal.SIGKILL)
        cluster.start_nodes("tokyo-3")
    cluster.start_nodes(*RESTORED_NODES)
    cluster.nodes["tokyo-3"].send_signal(signal.SIGCONT)
    time.sleep(8)
    state = cluster.describe_site("tokyo")
    report_result("tokyo on two old copies", state, "suspended", state != "serves")
    cluster.start_mount("tokyo-ws", "tokyo")
    content = read_file(path)
    report_result("read from the old copies", content, "an error", isinstance(content, str))

    cluster.stop_nodes(*RESTORED_NODES)
    for name in RESTORED_NODES:
        os.rename(cluster.get_data_directory(name), cluster.directory / name)
        os.rename(cluster.directory / f"{name}.current", cluster.get_data_directory(name))
    cluster.start_nodes(*RESTORED_NODES)
    poll_until(lambda: read_file(path) == b"version 2", 25)
    report_result("read from the current disks", read_file(path), b"version 2")


run_scenario(run_restore, SITE_NAMES)
