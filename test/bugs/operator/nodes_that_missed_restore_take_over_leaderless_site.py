#!/usr/bin/env python3
"""Two nodes that missed a restore boot while the restored site has no leader, and their abandoned history replaces it.

tokyo has five nodes, all of them in the backup. After the backup, tokyo-1 and tokyo-2 are drained and london is removed. The cluster is restored
while tokyo-4 and tokyo-5 are down, and saves new files. Then tokyo's three running nodes crash, and all five start.
docs/backup.md: "nothing that misses the restore can change or stop the restored cluster."

--keep-london leaves out the site removal, and --one-site has no london at all. --no-drain leaves out the drains, and passes.
--added-node has three founders, of which tokyo-3 misses the restore, and the added tokyo-4, as the script of bug 126. --one-crash then kills only tokyo-1.
--london-down (with --keep-london) crashes london too, and starts it 12 s after tokyo.
--control starts the two nodes while the site serves, before the crash.
"""
import os
import signal
import sys
import time

from operator_common import IS_CONTROL, Cluster, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

HAS_ADDED_NODE = "--added-node" in sys.argv
SITE_NAMES = ["tokyo"] if "--one-site" in sys.argv else ["tokyo", "london"]
NODE_COUNT = 3 if HAS_ADDED_NODE else 5


def are_sites_serving(cluster: Cluster) -> bool:
    sites = cluster.get_status().values()
    return len(sites) == len(SITE_NAMES) and all(site["reachable"] and not site.get("suspension") and not site["leaderless_shards"] for site in sites)


def check_restore(cluster: Cluster) -> None:
    node_names = list_node_names(*SITE_NAMES, node_count=NODE_COUNT)
    absent_names = ["tokyo-3", "tokyo-4"] if HAS_ADDED_NODE else ["tokyo-4", "tokyo-5"]
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*node_names)
    backup_directory, backup_cluster_file = cluster.directory / "backup", cluster.cluster_file.read_text()
    copy_directory(cluster.directory / "data", backup_directory)
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()

    if HAS_ADDED_NODE:
        cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
        cluster.start_nodes("tokyo-4")
    if "--no-drain" not in sys.argv:
        for name in ["tokyo-2"] if HAS_ADDED_NODE else ["tokyo-1", "tokyo-2"]:
            cluster.run_admin_command("node", "drain", name)
    if "london" in SITE_NAMES and "--keep-london" not in sys.argv:
        cluster.destroy_site("london")
    time.sleep(1)

    cluster.stop_nodes(*cluster.nodes)
    restored_names = [name for name in node_names if name not in absent_names]
    for name in restored_names:
        copy_directory(backup_directory / name, cluster.get_data_directory(name))
    cluster.cluster_file.write_text(backup_cluster_file)
    cluster.start_restored_nodes(*restored_names)
    if len(SITE_NAMES) == 1:
        time.sleep(4)
        cluster.run_admin_command("site", "accept-disks", "tokyo")
    wait_until(lambda: are_sites_serving(cluster), "the restored sites serve")
    contents = {}
    for site in SITE_NAMES:
        mount_path = cluster.start_mount(f"{site}-ws", site)
        (mount_path / site).mkdir()
        contents[f"{site}/saved"] = os.urandom(100_000)
        write_file(mount_path / site / "saved", contents[f"{site}/saved"])
        cluster.run_command("move", mount_path / site, "--to", site, "--wait")
    time.sleep(3)

    if IS_CONTROL:
        cluster.start_nodes(*absent_names)
        time.sleep(12)
    if "--one-crash" in sys.argv:
        cluster.stop_nodes("tokyo-1", signal_number=signal.SIGKILL)
        time.sleep(3)
        cluster.start_nodes(*[name for name in absent_names if name not in cluster.nodes])
        time.sleep(6)
        cluster.start_nodes("tokyo-1")
    else:
        cluster.stop_nodes(*[name for name in cluster.nodes if name.startswith("tokyo") or "--london-down" in sys.argv], signal_number=signal.SIGKILL)
        cluster.start_nodes(*[name for name in restored_names if name.startswith("tokyo")], *absent_names)
    time.sleep(12)
    cluster.start_nodes(*[name for name in restored_names if name not in cluster.nodes])
    time.sleep(3)
    report_result("all sites serve", bool(poll_until(lambda: are_sites_serving(cluster), 15)), True)
    print(cluster.run_admin_command("status", check=False).stdout)
    check_files(cluster, "first-check", contents)

    # The damage outlasts a restart without the two nodes.
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes(*restored_names)
    report_result("all sites serve after a restart without the two nodes", bool(poll_until(lambda: are_sites_serving(cluster), 15)), True)
    check_files(cluster, "second-check", contents)


def check_files(cluster: Cluster, mount_name: str, contents: dict) -> None:
    try:
        mount_path = cluster.start_mount(mount_name, "tokyo")
    except Exception:
        return report_result("a new mount starts", False, True)
    for name, content in contents.items():
        actual = read_file(mount_path / name)
        report_result(f"{name} on a new mount", "intact" if actual == content else actual[:60], "intact")


run_scenario(check_restore, SITE_NAMES, node_count=NODE_COUNT, shard_count=1)
