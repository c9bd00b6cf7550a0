#!/usr/bin/env python3
"""One reverted machine and a lagging node replace saved files, although the node with the current disk runs and objects (G3).

tokyo is moved to new disks while tokyo-3 is down. tokyo-1 and tokyo-2 serve, and are stopped, and the machine of tokyo-1 gets a snapshot.
tokyo-1 and tokyo-3 then confirm more saves. tokyo-1 is reverted with its witness file, and tokyo-2 returns. tokyo-3 runs throughout.
The snapshot says that tokyo-3 has missed a restore, so tokyo-1 ignores its objection. docs/backup.md excepts only the case in which tokyo-3 is down.

--two-sites adds vancouver, which is always reachable. --control lets tokyo-3 take part in the first start on the new disks.
"""
import os
import shutil
import signal
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

TOKYO_NODES = list_node_names("tokyo")
SITE_NAMES = ["tokyo", "vancouver"] if "--two-sites" in sys.argv else ["tokyo"]


def is_serving(cluster):
    site = cluster.get_status().get("tokyo", {})
    return bool(site.get("reachable")) and not site["leaderless_shards"] and not site.get("suspension")


def check_rollback(cluster):
    data, snapshot = cluster.get_data_directory("tokyo-1"), cluster.directory / "snapshot"
    witness_path = cluster.admin_directory / "certs/tokyo-1.pem.witness"
    cluster.start_nodes(*list_node_names(*SITE_NAMES))
    cluster.wait_until_healthy()
    path = cluster.start_mount("tokyo-ws", "tokyo") / "saved"
    write_file(path, b"version 1")
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*TOKYO_NODES)
    for name in TOKYO_NODES:
        copy_directory(cluster.get_data_directory(name), snapshot)
        shutil.rmtree(cluster.get_data_directory(name))
        os.rename(snapshot, cluster.get_data_directory(name))
    cluster.start_nodes("tokyo-1", "tokyo-2", *["tokyo-3"] * IS_CONTROL)
    if len(SITE_NAMES) == 1:
        time.sleep(4)
        cluster.run_admin_command("site", "accept-disks", "tokyo")
    wait_until(lambda: is_serving(cluster), "tokyo serves on its new disks")
    time.sleep(3)

    # A snapshot of a block device keeps the inode of the file "origin", like the hard link.
    cluster.stop_nodes(*[name for name in TOKYO_NODES if name in cluster.nodes])
    copy_directory(data, snapshot)
    os.remove(snapshot / "origin")
    os.link(data / "origin", snapshot / "origin")
    witness_content = witness_path.read_bytes()
    cluster.start_nodes("tokyo-1", "tokyo-3")
    time.sleep(3)
    if len(SITE_NAMES) == 1 and not IS_CONTROL:
        cluster.run_admin_command("site", "accept-disks", "tokyo")  # The copy of tokyo-3 has not served yet.
    wait_until(lambda: is_serving(cluster), "tokyo serves on tokyo-1 and tokyo-3", 30)
    cluster.start_mount("tokyo-ws", "tokyo")
    write_file(path, b"version 2")
    time.sleep(3)
    cluster.stop_mount("tokyo-ws")

    cluster.stop_nodes("tokyo-1", signal_number=signal.SIGKILL)
    shutil.rmtree(data)
    os.rename(snapshot, data)
    witness_path.write_bytes(witness_content)
    time.sleep(3)
    cluster.start_nodes("tokyo-1")
    time.sleep(3)
    cluster.start_nodes("tokyo-2")
    time.sleep(8)
    report_result("tokyo serves", bool(poll_until(lambda: is_serving(cluster), 15)), True)
    print(cluster.run_admin_command("status", check=False).stdout)
    report_result("tokyo-3 has given up its current disk", "under a new incarnation" in cluster.read_log("tokyo-3"), False)
    if is_serving(cluster):
        report_result("the saved file on a new mount", read_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved"), b"version 2")


run_scenario(check_rollback, SITE_NAMES, shard_count=4)
