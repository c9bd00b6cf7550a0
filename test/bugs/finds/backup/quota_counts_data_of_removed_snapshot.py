#!/usr/bin/env python3
"""Removing a file and each snapshot that has it frees its quota, and a snapshot that alone keeps a file counts it (863, O48).

Each case has a user's policy for a shot with one file of 10 MiB. --control takes the snapshots with `seal --as`.
"""
from backup_common import *

UID, CASES = 1000, ("removed-snapshot", "removed-shot", "sealed-version")


def check_usage(simulation):
    tokyo = simulation.get_mount_path("tokyo")
    get_size = lambda case: " ".join(next(line for line in require_roamfs("usage", f"{tokyo}/{case}").splitlines() if line.startswith("total")).split()[1:3])
    for case in CASES:
        for path in "", "/shot", "/shot/v1", "/snapshots":
            os.mkdir(f"{tokyo}/{case}{path}")
            os.chown(f"{tokyo}/{case}{path}", UID, UID)
        write_file(f"{tokyo}/{case}/shot/v1/cache", os.urandom(10 << 20))
        os.chown(f"{tokyo}/{case}/shot/v1/cache", UID, UID)
        if IS_CONTROL:
            require_roamfs("seal", f"{tokyo}/{case}/shot", "--as", f"{tokyo}/{case}/snapshots/first", uid=UID)
        else:
            require_roamfs("protect", f"{tokyo}/{case}/shot", "--every", "10s", "--into", f"{tokyo}/{case}/snapshots", uid=UID)
        wait_until(lambda: os.listdir(f"{tokyo}/{case}/snapshots"), "the first snapshot")
    os.unlink(f"{tokyo}/removed-snapshot/shot/v1/cache")
    earlier_names = os.listdir(f"{tokyo}/removed-snapshot/snapshots")
    shutil.rmtree(f"{tokyo}/removed-shot/shot")
    require_roamfs("seal", f"{tokyo}/sealed-version/shot/v1", uid=UID)
    time.sleep(15)
    for name in earlier_names:
        require_roamfs("unseal", "--remove", f"{tokyo}/removed-snapshot/snapshots/{name}", uid=UID)
    time.sleep(12)
    report_result("usage after the removal of the file and of its snapshots", get_size("removed-snapshot"), "0 B")
    report_result("usage of the snapshot of a removed shot", get_size("removed-shot"), "10 MiB")
    if not IS_CONTROL:  # A manual snapshot counts in full.
        report_result("usage after the seal of an unchanged subdirectory", get_size("sealed-version"), "10 MiB")


run_script(check_usage, "--sites", 3, "--shards", 2)
