#!/usr/bin/env python3
"""A node that missed a restore imposes its abandoned site map through a peer whose disk was replaced since (R1, G2).

tokyo-4 is a drained spare in the backup. It then gets replicas, and london is removed. The cluster is restored while tokyo-4
is down, and tokyo-1 later gets a new disk. After a crash of tokyo, all its four nodes start: london is removed for good.

--no-crash  tokyo-4 returns while its site serves.
--control   tokyo-1 keeps its disk.
"""
import os
import shutil
import signal
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, write_file


def run_restore(cluster):
    node_names = list_node_names("tokyo", "london")
    cluster.start_nodes(*node_names)
    cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
    cluster.start_nodes("tokyo-4")
    time.sleep(2)
    cluster.run_admin_command("node", "drain", "tokyo-4")
    cluster.wait_until_healthy()
    cluster.stop_nodes(*cluster.nodes)
    backup_directory, backup_cluster_file = cluster.directory / "backup", cluster.cluster_file.read_text()
    copy_directory(cluster.directory / "data", backup_directory)
    cluster.start_nodes(*node_names, "tokyo-4")
    cluster.wait_until_healthy()
    cluster.run_admin_command("node", "drain", "tokyo-4", "--cancel")
    time.sleep(4)
    cluster.wait_until_healthy()
    cluster.destroy_site("london")
    time.sleep(1)

    cluster.stop_nodes(*cluster.nodes)
    for name in node_names:
        copy_directory(backup_directory / name, cluster.get_data_directory(name))
    cluster.cluster_file.write_text(backup_cluster_file)
    cluster.start_restored_nodes(*node_names)
    cluster.wait_until_healthy()
    contents = {}
    for site in ("tokyo", "london"):
        mount_path = cluster.start_mount(f"{site}-ws", site)
        for index in range(8):
            path = mount_path / f"{site}-{index}/saved"
            path.parent.mkdir()
            contents[path] = os.urandom(100_000)
            write_file(path, contents[path])

    if not IS_CONTROL:
        cluster.stop_nodes("tokyo-1")
        shutil.rmtree(cluster.get_data_directory("tokyo-1"))
        cluster.start_nodes("tokyo-1")
        cluster.wait_until_healthy()
    time.sleep(3)
    if "--no-crash" not in sys.argv:
        cluster.stop_nodes(*list_node_names("tokyo"), signal_number=signal.SIGKILL)
        cluster.start_nodes(*list_node_names("tokyo"))
    cluster.start_nodes("tokyo-4")
    time.sleep(10)

    # The damage outlasts a restart of all restored nodes without tokyo-4.
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes(*node_names)

    def find_unreadable_file():
        return next((f"{path.parent.name}: {actual[:40]}" for path, content in contents.items() if (actual := read_file(path)) != content), None)

    poll_until(lambda: not find_unreadable_file(), 15)
    report_result("first unreadable file that was saved after the restore", find_unreadable_file(), None)
    report_result("sites in status", sorted(cluster.get_status()), ["london", "tokyo"])
    print(cluster.run_admin_command("status", check=False).stdout)


run_scenario(run_restore, ["tokyo", "london"])
