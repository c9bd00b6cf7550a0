#!/usr/bin/env python3
"""`site accept-disks` fails after a documented restore, because an empty node answers with the site's initial map (R1, O16).

tokyo-4 and tokyo-5 have replaced tokyo-2 and tokyo-3. The cluster is restored, and tokyo-1, which has no copy, is emptied.
--control restores tokyo-1 too.
"""
import shutil
import time

from operator_common import IS_CONTROL, copy_directory, list_node_names, report_result, run_scenario

ATTEMPT_COUNT = 2


def run_restore(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    for added, removed in (("tokyo-4", "tokyo-2"), ("tokyo-5", "tokyo-3")):
        cluster.run_admin_command("node", "add", added, "--site", "tokyo", "--address", cluster.allocate_addresses(1))
        cluster.start_nodes(added)
        cluster.run_admin_command("node", "drain", removed)
        cluster.run_admin_command("node", "remove", removed)
        cluster.stop_nodes(removed)
    cluster.wait_until_healthy()
    node_names, backup_directory = list(cluster.nodes), cluster.directory / "backup"
    cluster.stop_nodes(*node_names)
    copy_directory(cluster.directory / "data", backup_directory)
    for name in node_names:
        cluster.install_cluster_file(name)
        copy_directory(backup_directory / name, cluster.get_data_directory(name))
    if not IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory("tokyo-1"))
    cluster.start_restored_nodes(*node_names)
    time.sleep(4)
    print("     status:", cluster.describe_site("tokyo"))
    output = cluster.run_admin_command("status").stdout
    report_result("nodes in status", [name for name in node_names if f"\n{name} " in output], node_names)
    for attempt in range(1, ATTEMPT_COUNT + 1):
        result = cluster.run_admin_command("site", "accept-disks", "tokyo", check=False)
        report_result(f"output of accept-disks, attempt {attempt}", result.stderr.strip(), "tokyo serves.")


run_scenario(run_restore, ["tokyo"])
