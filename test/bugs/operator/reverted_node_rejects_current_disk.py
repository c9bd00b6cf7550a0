#!/usr/bin/env python3
"""One machine that returns with an outdated disk stops a serving site, because it claims that a current node has missed a restore (G3, G15).

tokyo is moved to new disks while tokyo-3 is down, as docs/backup.md describes. The machine of tokyo-1 gets a snapshot. tokyo-3 returns, and the site is healthy.
Later tokyo-1 crashes, tokyo-3 is restarted, and the site serves on tokyo-2 and tokyo-3. Then tokyo-1 returns from its snapshot, witness file included.
tokyo-3 obeys its objection, and no shard has a leader from then on.

--reboot gives the reverted machine no witness file, instead of the reverted one.
--control takes the snapshot after tokyo-3 has returned.
"""
import os
import shutil
import signal
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

TOKYO_NODES = list_node_names("tokyo")


def is_serving(cluster):
    site = cluster.get_status().get("tokyo", {})
    return bool(site.get("reachable")) and not site["leaderless_shards"] and not site.get("suspension")


def check_rollback(cluster):
    data, snapshot = cluster.get_data_directory("tokyo-1"), cluster.directory / "snapshot"
    witness_path = cluster.admin_directory / "certs/tokyo-1.pem.witness"
    cluster.start_nodes(*TOKYO_NODES, *list_node_names("vancouver"))
    cluster.wait_until_healthy()
    cluster.stop_nodes(*TOKYO_NODES)
    for name in TOKYO_NODES:
        copy_directory(cluster.get_data_directory(name), snapshot)
        shutil.rmtree(cluster.get_data_directory(name))
        os.rename(snapshot, cluster.get_data_directory(name))
    cluster.start_nodes("tokyo-1", "tokyo-2", *["tokyo-3"] * IS_CONTROL)
    wait_until(lambda: is_serving(cluster), "tokyo serves on its new disks")
    time.sleep(3)

    # A snapshot of a block device keeps the inode of the file "origin", like the hard link.
    cluster.stop_nodes("tokyo-1")
    copy_directory(data, snapshot)
    os.remove(snapshot / "origin")
    os.link(data / "origin", snapshot / "origin")
    witness_content = witness_path.read_bytes()
    cluster.start_nodes("tokyo-1", *["tokyo-3"] * (not IS_CONTROL))
    cluster.wait_until_healthy()
    path = cluster.start_mount("tokyo-ws", "tokyo") / "saved"
    write_file(path, b"saved")
    time.sleep(3)

    cluster.stop_nodes("tokyo-1", signal_number=signal.SIGKILL)
    cluster.stop_nodes("tokyo-3")
    cluster.start_nodes("tokyo-3")
    time.sleep(4)
    wait_until(lambda: is_serving(cluster), "tokyo serves on tokyo-2 and tokyo-3")
    write_file(path, b"saved again")

    shutil.rmtree(data)
    os.rename(snapshot, data)
    witness_path.unlink() if "--reboot" in sys.argv else witness_path.write_bytes(witness_content)
    cluster.start_nodes("tokyo-1")
    time.sleep(6)
    report_result("tokyo serves within 30 s", bool(poll_until(lambda: is_serving(cluster), 24)), True)
    print(cluster.run_admin_command("status", check=False).stdout)
    report_result("the saved file", read_file(path), b"saved again")
    report_result("tokyo-3 has given up its current disk", "under a new incarnation" in cluster.read_log("tokyo-3"), False)
    cluster.stop_nodes("tokyo-1")
    report_result("tokyo serves after tokyo-1 is stopped", bool(poll_until(lambda: is_serving(cluster), 10)), True)


run_scenario(check_rollback, ["tokyo", "vancouver"], shard_count=4)
