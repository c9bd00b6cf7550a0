#!/usr/bin/env python3
"""Nodes that missed a restore are never rebuilt if their disks were once copied, and only nodes that they have removed lead.

tokyo has five nodes, and is moved to new disks. After a later backup, tokyo-1 and tokyo-2 are drained and removed. The site is restored while tokyo-4 and
tokyo-5 are paused, tokyo-3 is restarted, and the two resume. They must not serve the restored cluster's mounts, and are rebuilt once they are emptied.

--stopped stops the two nodes instead. --replaced-disks replaces their disks in turn instead of the move. --control leaves the move out.
"""
import contextlib
import shutil
import signal
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, write_file

NODE_NAMES = list_node_names("tokyo", node_count=5)
RESTORED_NAMES, ABSENT_NAMES = NODE_NAMES[:3], NODE_NAMES[3:]
IS_PAUSED = "--stopped" not in sys.argv


def save_version(cluster, content):
    write_file(cluster.start_mount("writer", "tokyo") / "saved", content)
    cluster.stop_mount("writer")


def back_up_site(cluster):
    cluster.stop_nodes(*NODE_NAMES)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")


def start_on_copies(cluster, names, start_nodes):
    for name in names:
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    start_nodes(*names)
    time.sleep(3)
    cluster.run_admin_command("site", "accept-disks", "tokyo")


def check_restore(cluster):
    cluster.start_nodes(*NODE_NAMES)
    cluster.wait_until_healthy()
    if "--replaced-disks" in sys.argv:
        for name in ABSENT_NAMES:
            cluster.stop_nodes(name)
            shutil.rmtree(cluster.get_data_directory(name))
            cluster.start_nodes(name)
            time.sleep(2)
            cluster.wait_until_healthy()
    elif not IS_CONTROL:
        back_up_site(cluster)
        start_on_copies(cluster, NODE_NAMES, cluster.start_nodes)
        cluster.wait_until_healthy()
    save_version(cluster, b"backup")
    back_up_site(cluster)
    backup_cluster_file = cluster.cluster_file.read_text()
    cluster.start_nodes(*NODE_NAMES)
    cluster.wait_until_healthy()
    for name in ("tokyo-1", "tokyo-2"):
        cluster.run_admin_command("node", "drain", name)
        cluster.run_admin_command("node", "remove", name)
        cluster.nodes.pop(name).wait(30)
    save_version(cluster, b"abandoned")

    for name in ABSENT_NAMES * IS_PAUSED:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    cluster.stop_nodes("tokyo-3", *ABSENT_NAMES * (not IS_PAUSED))
    cluster.cluster_file.write_text(backup_cluster_file)
    start_on_copies(cluster, RESTORED_NAMES, cluster.start_restored_nodes)
    save_version(cluster, b"current")
    cluster.stop_nodes("tokyo-3")
    time.sleep(2)
    cluster.start_nodes("tokyo-3")
    time.sleep(3)

    log_offsets = {name: len(cluster.read_log(name)) for name in NODE_NAMES}
    for name in ABSENT_NAMES * IS_PAUSED:
        cluster.nodes[name].send_signal(signal.SIGCONT)
    cluster.start_nodes(*ABSENT_NAMES * (not IS_PAUSED))

    def list_rebuilt_nodes():
        return [name for name, offset in log_offsets.items() if "under a new incarnation" in cluster.read_log(name)[offset:]]

    time.sleep(8)
    print(cluster.run_admin_command("status", check=False).stdout)
    contents, saved_names = [], []
    for index in range(10):
        mount_path = cluster.start_mount(f"reader-{index}", "tokyo")
        contents.append(read_file(mount_path / "saved"))
        with contextlib.suppress(OSError):
            write_file(mount_path / f"new-{index}", b"new")
            saved_names.append(f"new-{index}")
        cluster.stop_mount(f"reader-{index}")
        if sum(isinstance(content, str) for content in contents) > 1:
            break
    report_result("the file on new mounts", contents, [b"current"] * 10)
    cluster.rebuild_missed_nodes(*ABSENT_NAMES)
    poll_until(lambda: list_rebuilt_nodes() == ABSENT_NAMES, 15)
    report_result("rebuilt nodes", list_rebuilt_nodes(), ABSENT_NAMES)
    cluster.stop_nodes(*ABSENT_NAMES)
    mount_path = cluster.start_mount("last-reader", "tokyo")
    report_result("saved files that the restored nodes lack", {name: actual for name in saved_names if (actual := read_file(mount_path / name)) != b"new"}, {})


run_scenario(check_restore, ["tokyo"], node_count=5, shard_count=1, timeout_s=110)
