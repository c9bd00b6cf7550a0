#!/usr/bin/env python3
"""A node that missed a restore, and was removed while it was down, does not exit when it returns (O14).

--two lets the old machines of two removed nodes return. --two-sites adds vancouver. --restart restarts the current nodes first.
--control leaves the restore out.
"""
import shutil
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

SITE_NAMES = ["tokyo"] + ["vancouver"] * ("--two-sites" in sys.argv)
REMOVED_NODES = ["tokyo-3"] + ["tokyo-2"] * ("--two" in sys.argv)


def is_serving(cluster):
    site = cluster.get_status().get("tokyo", {})
    return bool(site.get("reachable")) and not site["leaderless_shards"] and not site.get("suspension")


def save_version(cluster, content):
    write_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved", content)
    cluster.stop_mount("tokyo-ws")


def check_removed_nodes(cluster):
    names, backup = list_node_names(*SITE_NAMES), cluster.directory / "backup"
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    save_version(cluster, b"backup")
    cluster.stop_nodes(*names)
    copy_directory(cluster.directory / "data", backup)
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    save_version(cluster, b"abandoned")
    time.sleep(2)
    cluster.stop_nodes(*names)

    # With --two, spare machines take the copies of the two nodes, whose own machines keep their disks and witness files.
    old_paths = [path for name in REMOVED_NODES for path in (cluster.get_data_directory(name), cluster.admin_directory / f"certs/{name}.pem.witness")]
    old_paths *= len(REMOVED_NODES) > 1
    if IS_CONTROL:
        copy_directory(cluster.directory / "data", backup)
    for path in old_paths:
        path.rename(f"{path}.old")
    restored_names = [name for name in names if old_paths or name not in REMOVED_NODES]
    for name in restored_names:
        copy_directory(backup / name, cluster.get_data_directory(name))
    (cluster.start_nodes if IS_CONTROL else cluster.start_restored_nodes)(*restored_names)
    if len(SITE_NAMES) == 1:
        time.sleep(4)
        cluster.run_admin_command("site", "accept-disks", "tokyo")
    wait_until(lambda: is_serving(cluster), "tokyo serves on the copies")
    for number, name in enumerate(REMOVED_NODES, 4):
        cluster.run_admin_command("node", "add", f"tokyo-{number}", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
        cluster.start_nodes(f"tokyo-{number}")
        cluster.run_admin_command("node", "drain", name)
        cluster.run_admin_command("node", "remove", name)
        if name in cluster.nodes:
            cluster.nodes.pop(name).wait(30)
    cluster.wait_until_healthy()
    save_version(cluster, b"current")
    if "--restart" in sys.argv:
        for name in list(cluster.nodes):
            cluster.stop_nodes(name)
            cluster.install_cluster_file(name)
            cluster.start_nodes(name)
            cluster.wait_until_healthy()

    for path in old_paths:
        shutil.rmtree(path, ignore_errors=True)
        shutil.move(f"{path}.old", path)
    renewal_counts = {name: cluster.read_log(name).count("under a new incarnation") for name in cluster.nodes}
    cluster.start_nodes(*REMOVED_NODES)
    if not IS_CONTROL:
        time.sleep(5)
        report_result("the removed node logs the cause", "generation" in cluster.read_log(REMOVED_NODES[0]), True)
        cluster.rebuild_missed_nodes(*REMOVED_NODES)
    poll_until(lambda: all(cluster.nodes[name].poll() is not None for name in REMOVED_NODES), 25)
    report_result("removed nodes that still run", [name for name in REMOVED_NODES if cluster.nodes[name].poll() is None], [])
    for name in REMOVED_NODES:
        print(cluster.read_log(name).splitlines()[-1])
    report_result("current nodes that have given up their disks",
                  [name for name, count in renewal_counts.items() if cluster.read_log(name).count("under a new incarnation") > count], [])
    for _ in range(6):
        report_result("the saved file on a new mount", read_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved"), b"current")
        cluster.stop_mount("tokyo-ws")
    print(cluster.run_admin_command("status", check=False).stdout)


run_scenario(check_removed_nodes, SITE_NAMES)
