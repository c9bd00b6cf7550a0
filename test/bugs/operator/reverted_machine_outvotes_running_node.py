#!/usr/bin/env python3
"""One reverted machine and a lagging node destroy a site, although the node with the current disk runs and objects (G3, R4).

tokyo-3 is down. The virtual machine of tokyo-1 gets a snapshot with its memory, so with its boot ID and witness file. tokyo-1 and
tokyo-2 confirm more saves. tokyo-1 is reverted, ignores the objection of tokyo-2, and is elected by tokyo-3 when that returns.
Its log replaces that of tokyo-2. The site is outdated for good, also on the two disks that were never reverted.
docs/backup.md excepts only the case in which tokyo-2 is down and no other site can tell.

--pause pauses tokyo-3 instead, and tokyo-2 is down until tokyo-1 and tokyo-3 have met; vancouver is reachable throughout.
--together restarts all three nodes at once.
--control reverts the data directory without the witness file.
"""
import collections
import os
import shutil
import signal
import subprocess
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, report_result, run_scenario, wait_until, write_file

TOKYO_NODES = list_node_names("tokyo")
IS_PAUSED, IS_TOGETHER = "--pause" in sys.argv, "--together" in sys.argv
DIRECTORY_COUNT, READ_TIMEOUT_S = 24, 15
CONTENT = "saved after the snapshot"


def is_serving(cluster):
    site = cluster.get_status().get("tokyo", {})
    return bool(site.get("reachable")) and not site["leaderless_shards"] and not site.get("suspension")


def count_read_results(cluster, paths):
    """Read paths through a new mount, and count each content, error and timeout."""
    cluster.start_mount("tokyo-ws", "tokyo")
    readers = [subprocess.Popen(["cat", path], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) for path in paths]
    poll_until(lambda: all(reader.poll() is not None for reader in readers), READ_TIMEOUT_S)
    finished = [reader for reader in readers if reader.poll() is not None]
    cluster.stop_mount("tokyo-ws", signal.SIGKILL)
    results = [reader.stdout.read().split(": ")[-1].strip() for reader in finished]
    return dict(collections.Counter(results + [f"no result in {READ_TIMEOUT_S} s"] * (len(readers) - len(finished))))


def run_rollback(cluster):
    cluster.start_nodes(*list_node_names("vancouver"), *TOKYO_NODES)
    cluster.wait_until_healthy()
    show = cluster.start_mount("tokyo-ws", "tokyo") / "show"
    paths = [show / f"shot{index}/scene.usd" for index in range(DIRECTORY_COUNT)]
    for path in paths:
        os.makedirs(path.parent)
        write_file(path, b"saved before the snapshot")
    if IS_PAUSED:
        cluster.nodes["tokyo-3"].send_signal(signal.SIGSTOP)
    else:
        cluster.stop_nodes("tokyo-3", signal_number=signal.SIGKILL)
    time.sleep(3)

    # A snapshot of a block device keeps the inode of the file "origin", like the hard link.
    data, snapshot = cluster.get_data_directory("tokyo-1"), cluster.directory / "snapshot"
    witness_path = cluster.admin_directory / "certs/tokyo-1.pem.witness"
    cluster.stop_nodes("tokyo-1")
    copy_directory(data, snapshot)
    os.remove(snapshot / "origin")
    os.link(data / "origin", snapshot / "origin")
    witness_content = witness_path.read_bytes()
    cluster.start_nodes("tokyo-1")
    time.sleep(3)
    wait_until(lambda: is_serving(cluster), "tokyo serves with two nodes")
    for path in paths:
        write_file(path, CONTENT.encode())
    time.sleep(3)
    cluster.stop_mount("tokyo-ws")

    cluster.stop_nodes("tokyo-1", *["tokyo-2"] * (IS_PAUSED or IS_TOGETHER), signal_number=signal.SIGKILL)
    shutil.rmtree(data)
    os.rename(snapshot, data)
    if not IS_CONTROL:
        witness_path.write_bytes(witness_content)
    time.sleep(3)
    cluster.start_nodes("tokyo-1", *["tokyo-2"] * IS_TOGETHER)
    if IS_PAUSED:
        cluster.nodes["tokyo-3"].send_signal(signal.SIGCONT)
        time.sleep(6)
        cluster.start_nodes("tokyo-2")
    else:
        time.sleep(0 if IS_TOGETHER else 3)
        cluster.start_nodes("tokyo-3")
    time.sleep(8)
    print(f"     tokyo: {cluster.describe_site('tokyo')}")
    report_result("reads while all three nodes run", count_read_results(cluster, paths), {CONTENT: DIRECTORY_COUNT})

    cluster.stop_nodes(*TOKYO_NODES)
    shutil.rmtree(data)
    cluster.start_nodes(*TOKYO_NODES)
    time.sleep(3)
    if not poll_until(lambda: is_serving(cluster), 10) and "accept-disks" in cluster.describe_site("tokyo"):
        print(f"     site accept-disks: {cluster.run_admin_command('site', 'accept-disks', 'tokyo', check=False).stderr.strip()}")
    report_result("tokyo on the two disks that were never reverted", cluster.describe_site("tokyo"), "serves")
    if is_serving(cluster):
        report_result("reads from those disks", count_read_results(cluster, paths), {CONTENT: DIRECTORY_COUNT})


run_scenario(run_rollback, ["vancouver", "tokyo"], shard_count=8)
