#!/usr/bin/env python3
"""A later restriction of the tree applies to each scheduled snapshot with its first name, also after root has replaced the policy (835, docs/backup.md).

The lead protects a shot. Root repeats the same `protect`, and then runs `chmod 750` on the shot. --control lets the lead repeat it.
"""
from backup_common import *

LEAD_UID, OTHER_UID = 1000, 1002


def check_permissions(simulation):
    tokyo = simulation.get_mount_path("tokyo")
    for name in "shot", "snapshots":
        os.mkdir(f"{tokyo}/{name}")
        os.chown(f"{tokyo}/{name}", LEAD_UID, LEAD_UID)
    write_file(f"{tokyo}/shot/scene.usd", b"scene")
    for uid in LEAD_UID, LEAD_UID if IS_CONTROL else 0:
        require_roamfs("protect", f"{tokyo}/shot", "--every", "10s", "--into", f"{tokyo}/snapshots", uid=uid)
        simulation.wait_for_snapshot("/shot")
    os.chmod(f"{tokyo}/shot", 0o750)
    list_readable = lambda: [name for name in os.listdir(f"{tokyo}/snapshots") if run_program("cat", f"{tokyo}/snapshots/{name}/scene.usd", uid=OTHER_UID).returncode == 0]
    poll_until(lambda: not list_readable(), 75, 2)
    report_result("snapshots that an excluded user reads 75 s after the chmod", list_readable(), [])


run_script(check_permissions, "--sites", 3, "--shards", 2)
