#!/usr/bin/env python3
"""`fsck --repair` lists only one name of an incomplete file, so the documented recovery leaves an unreadable file, and later snapshots fail.

A file with bytes beyond 256 MiB has two hard links. It moves to tokyo, and london is lost before those bytes have followed. The operator
deletes the listed name and runs `restore`. With --keep-time the file has the snapshot's modification time. `restore` then reads the
other name, gets EIO, and adds no name at all. --control creates no second link.
"""
import json
import os
import sys
import time

from sealing_common import *

OFFSET, LENGTH = 257 << 20, 24 << 20


def check_restore(simulation):
    london, vancouver = simulation.get_mount_path("london"), simulation.get_mount_path("vancouver")
    content = os.urandom(LENGTH)
    for name in ("cache", "notes"):
        os.makedirs(f"{london}/work/{name}")
    write_file(f"{london}/work/notes/file", b"notes")
    with open(f"{london}/work/cache/v1", "wb") as file:
        os.pwrite(file.fileno(), content, OFFSET)
    names = ["v1"] if IS_CONTROL else ["v1", "v2"]
    for name in names[1:]:
        os.link(f"{london}/work/cache/v1", f"{london}/work/cache/{name}")
    require_roamfs("move", f"{london}/work", "--to", "london", "--wait")
    require_roamfs("seal", f"{london}/work", "--as", f"{london}/backup", "--copy-at", "vancouver", "--wait")
    # The file is written again, so that the backup's copy does not have its extents.
    status = os.stat(f"{london}/work/cache/v1")
    with open(f"{london}/work/cache/v1", "r+b") as file:
        os.pwrite(file.fileno(), content, OFFSET)
    if "--keep-time" in sys.argv:
        os.utime(f"{london}/work/cache/v1", ns=(status.st_atime_ns, status.st_mtime_ns))
    simulation.run_command("link", "london", "tokyo", "--mbit", "20")
    require_roamfs("move", f"{london}/work/cache", "--to", "tokyo")
    while json.loads(require_roamfs("where", f"{london}/work/cache/v1", "--json"))["owner"] != "tokyo":
        time.sleep(0.2)
    time.sleep(1)
    incomplete = simulation.remove_site("london", "vancouver")["incomplete"]
    report_result("the incomplete names", incomplete, [f"/work/cache/{name}" for name in names])
    for path in incomplete:
        os.unlink(vancouver + path)
    result = run_roamfs("restore", f"{vancouver}/backup", f"{vancouver}/work")
    print(result.stdout, result.stderr)
    report_result("the exit status of restore", result.returncode, 0)
    report_result("work/notes/file", compare_file(f"{vancouver}/work/notes/file", b"notes"), "equal")
    for name in names:
        report_result(f"work/cache/{name}", compare_file(f"{vancouver}/work/cache/{name}", bytes(OFFSET) + content), "equal")
    result = run_roamfs("seal", f"{vancouver}/work", "--as", f"{vancouver}/next-backup")
    report_result("the error of the next snapshot", result.stderr if result.returncode else "", "")


run_script(check_restore, "--sites", "3", "--shards", "4", "--nodes-per-site", "1")
