#!/usr/bin/env python3
"""After `upgrade finalize`, the repair and `status` name the last whole snapshot before a site's loss, also if it is of format 4 (830, docs/backup.md).

$ROAMFS_FORMAT_4 founds the cluster and takes the first snapshot of a policy with the default interval. The cluster is upgraded and finalized,
and loses london, which has a part of the tree. --control founds the cluster with $ROAMFS.
"""
import re

import backup_common
from backup_common import *

NEW_PROGRAM = PROGRAM
if not IS_CONTROL:
    backup_common.PROGRAM = os.environ["ROAMFS_FORMAT_4"]


def check_recovery(simulation):
    tokyo = simulation.get_mount_path("tokyo")
    os.makedirs(f"{tokyo}/shot/anim")
    os.mkdir(f"{tokyo}/snapshots")
    require_roamfs("hold", f"{tokyo}/shot/anim", "--at", "london")
    write_file(f"{tokyo}/shot/anim/walk.usd", b"walk")
    require_roamfs("protect", f"{tokyo}/shot", "--into", f"{tokyo}/snapshots", "--copy-at", "vancouver")
    name = wait_until(lambda: simulation.get_protection("/shot").get("recovery_snapshot"), "the first snapshot is complete")
    simulation.run_command("down")
    backup_common.PROGRAM = NEW_PROGRAM
    simulation.run_command("up", "--detach")
    wait_until(lambda: simulation.run_admin_command("upgrade", "finalize").returncode == 0, "the upgrade is finalized")
    output = simulation.recover_from_loss("london", "tokyo")
    report_result("walk.usd in the snapshot", read_file(f"{tokyo}/snapshots/{name}/anim/walk.usd"), b"walk")
    report_result("snapshots that the repair names", re.findall(r'before the loss: "/snapshots/(.*)"', output), [name])
    require_roamfs("protect", f"{tokyo}/shot", "--every", "10s", "--keep", "10s", "--into", f"{tokyo}/snapshots", "--copy-at", "vancouver")
    time.sleep(25)
    report_result("the snapshot has not expired", name in os.listdir(f"{tokyo}/snapshots"), True)
    report_result("pre_loss_snapshots of status", simulation.get_protection("/shot").get("pre_loss_snapshots"), [name])


run_script(check_recovery, "--sites", 3, "--shards", 2)
