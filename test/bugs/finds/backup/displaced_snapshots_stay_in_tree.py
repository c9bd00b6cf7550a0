#!/usr/bin/env python3
"""Snapshots that were published in the tree during a cut move to --into after the heal, also if trees of equal names share it (docs/backup.md).

Four trees named "work" at tokyo share a snapshot directory at london, which is cut off for 40 s. --control gives the trees different names.
"""
from backup_common import *

TREE_COUNT = 4


def check_snapshots(simulation):
    tokyo = simulation.get_mount_path("tokyo")
    os.mkdir(f"{tokyo}/snapshots")
    require_roamfs("hold", f"{tokyo}/snapshots", "--at", "london")
    trees = [f"/shot{index}/work{index if IS_CONTROL else ''}" for index in range(TREE_COUNT)]
    for tree in trees:
        os.makedirs(tokyo + tree)
        write_file(f"{tokyo}{tree}/scene.usd", tree.encode())
        require_roamfs("protect", tokyo + tree, "--every", "10s", "--into", f"{tokyo}/snapshots")
    wait_until(lambda: all(simulation.get_protection(tree).get("recovery_snapshot") for tree in trees), "each tree has a snapshot")
    simulation.run_command("partition", "london", "tokyo,vancouver")
    time.sleep(40)
    list_displaced = lambda: [f"{tree}/{name}" for tree in trees for name in sorted(os.listdir(tokyo + tree)) if name != "scene.usd"]
    wait_until(list_displaced, "a snapshot is in a tree", 10)
    simulation.run_command("heal")
    list_failures = lambda: [protection["failure"] for protection in simulation.list_protections() if protection.get("failure")]
    poll_until(lambda: not list_displaced() and not list_failures(), 35)
    report_result("snapshots in the trees 35 s after the heal", list_displaced(), [])
    report_result("failures of the policies", list_failures(), [])


run_script(check_snapshots, "--sites", 3, "--shards", 2)
