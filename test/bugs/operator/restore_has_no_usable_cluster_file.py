#!/usr/bin/env python3
"""The documented restore fails if a site was added and two nodes were replaced since the backup.

The latest cluster file marks the replaced nodes as removed, so they refuse to start with it. The script follows docs/backup.md:
it puts the backup's file back, and repeats `site add`. With --control, no node is replaced.
"""
from operator_common import *


def check_restore(cluster):
    names = list_node_names("tokyo", "london")
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    write_file(cluster.start_mount("tokyo", "tokyo") / "file", b"saved")
    cluster.stop_mount("tokyo")
    cluster.stop_nodes(*names)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    backup_cluster_file = cluster.cluster_file.read_text()
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    for old_name, new_name in [] if IS_CONTROL else [("tokyo-1", "tokyo-4"), ("tokyo-2", "tokyo-5")]:
        cluster.run_admin_command("node", "add", new_name, "--site", "tokyo", "--address", cluster.allocate_addresses(1))
        cluster.start_nodes(new_name)
        cluster.run_admin_command("node", "drain", old_name)
        cluster.run_admin_command("node", "remove", old_name)
    addition = ("site", "add", f"seoul={cluster.allocate_addresses(3)}")
    cluster.run_admin_command(*addition)
    cluster.start_nodes(*list_node_names("seoul"))

    cluster.stop_nodes(*cluster.nodes)
    copy_directory(cluster.directory / "backup", cluster.directory / "data")
    cluster.cluster_file.write_text(backup_cluster_file)
    cluster.start_restored_nodes(*names)
    cluster.wait_until_healthy()
    cluster.run_admin_command(*addition)
    for name in list_node_names("seoul"):
        (cluster.admin_directory / f"certs/{name}.pem").unlink()
        cluster.install_cluster_file(name)
        cluster.start_nodes(name)
    cluster.run_admin_command("site", "accept-disks", "seoul")

    report_result("the state of tokyo", cluster.describe_site("tokyo"), "serves")
    report_result("the file of the backup", read_file(cluster.start_mount("seoul", "seoul") / "file"), b"saved")


run_scenario(check_restore, ["tokyo", "london"])
