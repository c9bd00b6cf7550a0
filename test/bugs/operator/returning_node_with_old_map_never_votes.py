#!/usr/bin/env python3
"""A node that returns with its intact disk does not restore the majority if another node was replaced in its absence.

tokyo-3 is down while tokyo-1 is replaced by tokyo-4. tokyo-2 then fails for good, and tokyo-3 returns. tokyo-3 and tokyo-4 are
two of the three voters of each group, so the site must serve again (docs/operations.md, "Losing a node").
--site-loss removes london instead of tokyo-1, and tokyo-3 loses its witness file, which docs/backup.md equates with a reboot.
--new-cluster-file gives tokyo-3 the file that lists tokyo-4. --one-site omits london, and passes.
--control lets tokyo-3 run once between the replacement and the failure of tokyo-2.
"""
import os
import signal
import sys
import time

from operator_common import IS_CONTROL, Cluster, list_node_names, poll_until, read_file, report_result, run_scenario, write_file

SITE_NAMES = ["tokyo"] + ["london"] * ("--one-site" not in sys.argv)


def is_serving(cluster: Cluster) -> bool:
    status = cluster.get_status().get("tokyo", {})
    return status.get("reachable") and not status.get("suspension") and not status["leaderless_shards"]


def check_return(cluster: Cluster) -> None:
    cluster.start_nodes(*list_node_names(*SITE_NAMES))
    cluster.wait_until_healthy()
    content = os.urandom(300_000)
    write_file(cluster.start_mount("workstation", "tokyo") / "file", content)
    cluster.stop_mount("workstation")
    cluster.stop_nodes("tokyo-3")
    if "--site-loss" in sys.argv:
        cluster.destroy_site("london")
        (cluster.admin_directory / "certs/tokyo-3.pem.witness").unlink()
    else:
        cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
        cluster.start_nodes("tokyo-4")
        cluster.run_admin_command("node", "drain", "tokyo-1")
        cluster.run_admin_command("node", "remove", "tokyo-1")
        cluster.nodes.pop("tokyo-1").wait(30)
    if IS_CONTROL:
        cluster.start_nodes("tokyo-3")
        cluster.wait_until_healthy()
        cluster.stop_nodes("tokyo-3")
    cluster.stop_nodes("tokyo-2", signal_number=signal.SIGKILL)
    time.sleep(3)  # The remaining node gives up its leaderships.
    if "--new-cluster-file" in sys.argv:
        cluster.install_cluster_file("tokyo-3")
    cluster.start_nodes("tokyo-3")
    has_recovered = poll_until(lambda: is_serving(cluster), 45)
    report_result("tokyo has a leader for each shard 45 s after the return of tokyo-3", bool(has_recovered), True)
    if not has_recovered:
        print(cluster.run_admin_command("status", check=False).stdout)
        print("site accept-disks:", cluster.run_admin_command("site", "accept-disks", "tokyo", check=False).stderr.strip())
        report_result("the same after `site accept-disks`", bool(poll_until(lambda: is_serving(cluster), 15)), True)
        return
    cluster.install_cluster_file("workstation")
    report_result("the file is intact", read_file(cluster.start_mount("workstation", "tokyo") / "file") == content, True)


run_scenario(check_return, SITE_NAMES)
