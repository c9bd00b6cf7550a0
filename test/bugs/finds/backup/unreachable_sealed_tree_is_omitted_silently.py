#!/usr/bin/env python3
"""A snapshot that lacks an unreachable sealed tree lists that omission, and the last snapshot with the tree outlasts the site's loss (830, 841, S25).

A protected show at tokyo has a delivery that was sealed at london, and whose name starts with a time in UTC. london is lost.
--control names the delivery "v1".
"""
import re

from backup_common import *

NAME = "v1" if IS_CONTROL else "2026-12-01T093000Z-delivery"


def check_recovery(simulation):
    tokyo, london = simulation.get_mount_path("tokyo"), simulation.get_mount_path("london")
    os.mkdir(f"{tokyo}/show")
    os.mkdir(f"{tokyo}/snapshots")
    require_roamfs("hold", f"{tokyo}/show", "--at", "tokyo")
    os.mkdir(f"{london}/work")
    require_roamfs("hold", f"{london}/work", "--at", "london")
    write_file(f"{london}/work/final.mov", b"final")
    require_roamfs("seal", f"{london}/work", "--as", f"{london}/show/{NAME}")
    require_roamfs("protect", f"{tokyo}/show", "--every", "10s", "--keep", "10s", "--into", f"{tokyo}/snapshots", "--copy-at", "vancouver")
    name = wait_until(lambda: simulation.get_protection("/show").get("recovery_snapshot"), "the first snapshot is complete")
    has_delivery = lambda name: read_file(f"{tokyo}/snapshots/{name}/{NAME}/final.mov") == b"final"
    wait_until(lambda: has_delivery(name), "the first snapshot has the delivery", 1)
    simulation.run_command("site", "destroy", "london")
    time.sleep(45)
    protection = simulation.get_protection("/show")
    print("status:", protection)
    report_result("the recovery snapshot has the delivery", has_delivery(protection["recovery_snapshot"]), True)
    output = simulation.recover_from_loss("london", "tokyo", is_destroyed=True)
    print(output)
    report_result("the snapshot that the repair names has the delivery", [has_delivery(name) for name in re.findall(r'before the loss: "/snapshots/(.*)"', output)], [True])
    report_result("any snapshot has the delivery", any(map(has_delivery, os.listdir(f"{tokyo}/snapshots"))), True)


run_script(check_recovery, "--sites", 3, "--shards", 2)
