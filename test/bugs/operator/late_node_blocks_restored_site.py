#!/usr/bin/env python3
"""A documented restore leaves shards without a leader for good if one node has no copy and another starts a few seconds late (R1).

Each site has six nodes. tokyo-3 has no copy, so its directory is emptied, as docs/backup.md says. tokyo-4 starts 8 s after the others.
tokyo-2 waits for it, because they share a shard with tokyo-3. Meanwhile tokyo-1 serves, and stops reporting that its disk is a copy.
For the shard of tokyo-1, tokyo-2 and tokyo-3, tokyo-2 then never finds a majority of copies or a leader. `status` names no remedy.

--control starts tokyo-4 together with the others.
--down leaves tokyo-3 stopped instead, like a machine that is down during the restore.
"""
import os
import shutil
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, write_file

NODE_COUNT, DIRECTORY_COUNT = 6, 12
ALL_NODES = list_node_names("vancouver", "tokyo", node_count=NODE_COUNT)
NODE_WITHOUT_COPY, LATE_NODE = "tokyo-3", "tokyo-4"
CONTENT = b"saved before the backup"


def is_serving(cluster):
    site = cluster.get_status().get("tokyo", {})
    return bool(site.get("reachable")) and not site["leaderless_shards"] and not site.get("suspension")


def run_restore(cluster):
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    show = cluster.start_mount("tokyo-ws", "tokyo") / "show"
    paths = [show / f"shot{index}/scene.usd" for index in range(DIRECTORY_COUNT)]
    for path in paths:
        os.makedirs(path.parent)
        write_file(path, CONTENT)
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*ALL_NODES)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*ALL_NODES)

    copy_directory(cluster.directory / "backup", cluster.directory / "data")
    shutil.rmtree(cluster.get_data_directory(NODE_WITHOUT_COPY))
    started_nodes = [name for name in ALL_NODES if name != NODE_WITHOUT_COPY or "--down" not in sys.argv]
    cluster.start_restored_nodes(*[name for name in started_nodes if name != LATE_NODE or IS_CONTROL])
    if not IS_CONTROL:
        time.sleep(8)
        cluster.start_restored_nodes(LATE_NODE, begins_generation=False)
    poll_until(lambda: is_serving(cluster), 30)
    status = cluster.run_admin_command("status", check=False).stdout
    if "accept-disks" in status:
        cluster.run_admin_command("site", "accept-disks", "tokyo")
    print("".join(line for line in status.splitlines(True) if line.startswith("tokyo")), end="")
    report_result("shards of tokyo without a leader", cluster.get_status()["tokyo"]["leaderless_shards"], [])
    if not is_serving(cluster):
        cluster.run_admin_command("site", "accept-disks", "tokyo")
        print("site accept-disks, which status did not name, ended the wait")
    cluster.start_mount("tokyo-ws", "tokyo")
    report_result("files without their saved content", sum(read_file(path) != CONTENT for path in paths), 0)


run_scenario(run_restore, ["vancouver", "tokyo"], shard_count=6, node_count=NODE_COUNT)
