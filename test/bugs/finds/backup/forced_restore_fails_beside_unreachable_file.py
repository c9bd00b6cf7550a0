#!/usr/bin/env python3
"""`restore --force` of a directory adds a missing file while another site, which owns an unrelated file of the target, is cut off (S20, S22).

The tree, the snapshot and the missing file are at tokyo. london owns only notes.txt. The previous release has no --force, and gets no flag.
--control makes no cut.
"""
from backup_common import *


def check_restore(simulation):
    tokyo = simulation.get_mount_path("tokyo")
    os.mkdir(f"{tokyo}/shot")
    for name in "scene.usd", "notes.txt":
        write_file(f"{tokyo}/shot/{name}", name.encode())
    require_roamfs("seal", f"{tokyo}/shot", "--as", f"{tokyo}/snapshot")
    require_roamfs("hold", f"{tokyo}/shot/notes.txt", "--at", "london")
    os.unlink(f"{tokyo}/shot/scene.usd")
    if not IS_CONTROL:
        simulation.run_command("partition", "london", "tokyo,vancouver")
        time.sleep(15)
    flags = ["--force"] if "--force" in require_roamfs("restore", "--help") else []
    result = run_roamfs("restore", f"{tokyo}/snapshot", f"{tokyo}/shot", *flags, timeout_s=60)
    report_result(f"error of restore with the flags {flags}", result.returncode and result.stderr, 0)
    report_result("scene.usd", read_file(f"{tokyo}/shot/scene.usd"), b"scene.usd")


run_script(check_restore, "--sites", 3, "--shards", 2)
