#!/usr/bin/env python3
"""Two nodes that missed a restore impose their abandoned site map on the restored site, which removes a live site for good.

After the backup, tokyo-4 is added, tokyo-2 is drained, and london is removed. The cluster is restored while tokyo-3 and tokyo-4 are down, and saves new
files. tokyo-4 and then tokyo-3 boot. tokyo-3 takes the serving map, takes the abandoned one from tokyo-4 again, is rebuilt, and passes that on.
It is a race, which fails about 4 of 10 runs. --control keeps tokyo-4 down.
"""
import os
import time

from operator_common import IS_CONTROL, Cluster, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file


def are_sites_serving(cluster: Cluster) -> bool:
    sites = cluster.get_status().values()
    return len(sites) == 2 and all(site["reachable"] and not site.get("suspension") and not site["leaderless_shards"] for site in sites)


def check_restore(cluster: Cluster) -> None:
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
    cluster.install_cluster_file("tokyo-3")
    cluster.run_admin_command("node", "drain", "tokyo-2")
    cluster.destroy_site("london")
    time.sleep(1)

    cluster.stop_nodes(*cluster.nodes)
    node_names.remove("tokyo-3")
    for name in node_names:
        copy_directory(backup_directory / name, cluster.get_data_directory(name))
    cluster.cluster_file.write_text(backup_cluster_file)
    cluster.start_restored_nodes(*node_names)
    wait_until(lambda: are_sites_serving(cluster), "both restored sites serve")
    contents = {}
    for site in ("london", "tokyo"):
        mount_path = cluster.start_mount(f"{site}-ws", site)
        (mount_path / site).mkdir()
        contents[f"{site}/saved"] = os.urandom(100_000)
        write_file(mount_path / site / "saved", contents[f"{site}/saved"])
        cluster.run_command("move", mount_path / site, "--to", site, "--wait")

    if not IS_CONTROL:
        cluster.start_nodes("tokyo-4")
    time.sleep(1)
    cluster.start_nodes("tokyo-3")
    time.sleep(12)
    report_result("the nodes of tokyo in status", [node["id"] for node in cluster.get_status()["tokyo"]["nodes"]], list_node_names("tokyo"))

    # The damage outlasts a restart without tokyo-4.
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes(*node_names, "tokyo-3")
    report_result("both sites serve after a restart", bool(poll_until(lambda: are_sites_serving(cluster), 20)), True)
    for name, content in contents.items():
        actual = read_file(mount_path / name)
        report_result(name, "intact" if actual == content else actual[:60], "intact")
    print(cluster.run_admin_command("status", check=False).stdout)


run_scenario(check_restore, ["tokyo", "london"])
