#!/usr/bin/env python3
"""A node that was added after a backup and missed its restore is never rebuilt, and later imposes its abandoned site map (R1, G2, G3).

After the backup, tokyo-4 is added and london is removed. The cluster is restored while tokyo-4 is down, and saves new files.
tokyo-4 boots. Then tokyo-1 gets an empty disk, and tokyo adopts the abandoned map: london is removed for good.

--reboot         tokyo-1 keeps its disk and only loses its witness file, which docs/backup.md equates with a reboot.
--replaced-node  after the backup tokyo-4 replaces tokyo-2, and london stays. The abandoned map then removes tokyo-2.
--control        tokyo-4 stays down.
"""
import os
import shutil
import sys
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, write_file


def run_restore(cluster):
    node_names = list_node_names("tokyo", "london")
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*node_names)
    backup_directory, backup_cluster_file = cluster.directory / "backup", cluster.cluster_file.read_text()
    copy_directory(cluster.directory / "data", backup_directory)
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()

    cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
    cluster.start_nodes("tokyo-4")
    time.sleep(3)
    cluster.wait_until_healthy()
    if "--replaced-node" in sys.argv:
        cluster.run_admin_command("node", "drain", "tokyo-2")
        cluster.run_admin_command("node", "remove", "tokyo-2")
    else:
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
        cluster.start_nodes("tokyo-4")
    time.sleep(5)
    cluster.wait_until_healthy()
    cluster.stop_nodes("tokyo-1")
    if "--reboot" in sys.argv:
        (cluster.admin_directory / "certs/tokyo-1.pem.witness").unlink()
    else:
        shutil.rmtree(cluster.get_data_directory("tokyo-1"))
    cluster.start_nodes("tokyo-1")
    time.sleep(15)
    report_result("nodes that have exited", [name for name in node_names if cluster.nodes[name].poll() is not None], [])

    # The damage outlasts a restart of all restored nodes without tokyo-4.
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes(*node_names)

    def find_unreadable_file():
        return next((f"{path.parent.name}: {actual[:40]}" for path, content in contents.items() if (actual := read_file(path)) != content), None)

    poll_until(lambda: not find_unreadable_file(), 15)
    report_result("first unreadable file that was saved after the restore", find_unreadable_file(), None)
    report_result("sites in status", sorted(cluster.get_status()), ["london", "tokyo"])
    report_result("nodes that exit again at their start", [name for name in node_names if cluster.nodes[name].poll() is not None], [])
    print(cluster.run_admin_command("status", check=False).stdout)


run_scenario(run_restore, ["tokyo", "london"])
