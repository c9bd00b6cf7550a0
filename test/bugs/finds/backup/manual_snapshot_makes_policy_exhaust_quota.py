#!/usr/bin/env python3
"""The scheduled snapshots of an unchanged tree use none of its quota, also after a manual snapshot to a path outside the quota (863, docs/quotas.md).

A user protects a shot of 10 MiB into shot/snapshots, under a quota of 35 MiB. --control takes no manual snapshot.
"""
from backup_common import *

UID = 1000


def check_quota(simulation):
    tokyo = simulation.get_mount_path("tokyo")
    shot = f"{tokyo}/shot"
    for path in shot, f"{shot}/snapshots", f"{tokyo}/backups":
        os.mkdir(path)
        os.chown(path, UID, UID)
    write_file(f"{shot}/scene.usd", os.urandom(10 << 20))
    require_roamfs("quota", "set", shot, "--bytes", "35MiB")
    require_roamfs("protect", shot, "--every", "10s", "--into", f"{shot}/snapshots", uid=UID)
    wait_until(lambda: len(os.listdir(f"{shot}/snapshots")) >= 3, "three snapshots")
    print(require_roamfs("usage", shot))
    if not IS_CONTROL:
        require_roamfs("seal", shot, "--as", f"{tokyo}/backups/monday", uid=UID)
    wait_until(lambda: len(os.listdir(f"{shot}/snapshots")) >= 5, "five snapshots")
    if not IS_CONTROL:
        require_roamfs("unseal", "--remove", f"{tokyo}/backups/monday", uid=UID)
    time.sleep(5)
    print(require_roamfs("usage", shot))
    result = run_program("sh", "-c", f"echo x > {shot}/notes.txt", uid=UID)
    report_result("error of a save of 2 bytes", result.stderr, "")


run_script(check_quota, "--sites", 3, "--shards", 2)
