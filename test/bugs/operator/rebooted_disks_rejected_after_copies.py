#!/usr/bin/env python3
"""Two nodes start once on copies, which never serve. After a reboot on their current disks, the site stays suspended.

The third node has recorded the copies' runs, and objects. The remedy that `status` names, to empty that node, must bring all data back.
--control leaves out the reboot.
"""
import os
import shutil
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, write_file

NODE_NAMES = list_node_names("tokyo")


def run_restarts(cluster):
    def wait_until_serving():
        time.sleep(3)
        return bool(poll_until(lambda: (site := cluster.get_status()["tokyo"])["reachable"] and not site.get("suspension") and not site["leaderless_shards"], 15))

    cluster.start_nodes(*NODE_NAMES)
    cluster.wait_until_healthy()
    content = os.urandom(300_000)
    write_file(cluster.start_mount("workstation", "tokyo") / "saved", content)
    cluster.stop_mount("workstation")
    copied_names = NODE_NAMES[:2]
    cluster.stop_nodes(*copied_names)
    for directory in map(cluster.get_data_directory, copied_names):
        directory.rename(f"{directory}.current")
        copy_directory(f"{directory}.current", directory)
    cluster.start_nodes(*copied_names)
    time.sleep(5)
    cluster.stop_nodes(*NODE_NAMES)
    for name in copied_names:
        shutil.rmtree(directory := cluster.get_data_directory(name))
        os.rename(f"{directory}.current", directory)
        if not IS_CONTROL:
            (cluster.admin_directory / f"certs/{name}.pem.witness").unlink()  # docs/backup.md equates this with a reboot.
    cluster.start_nodes(*NODE_NAMES)
    is_serving = wait_until_serving()
    report_result("the site serves on its current disks", is_serving, True)
    if not is_serving:
        cluster.stop_nodes(*NODE_NAMES)
        shutil.rmtree(cluster.get_data_directory(NODE_NAMES[2]))
        cluster.start_nodes(*NODE_NAMES)
        report_result("the site serves after the remedy", wait_until_serving(), True)
    report_result("the saved file is intact", read_file(cluster.start_mount("workstation", "tokyo") / "saved") == content, True)


run_scenario(run_restarts, ["tokyo"])
