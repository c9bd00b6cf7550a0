#!/usr/bin/env python3
"""The restore of docs/backup.md gives a lost file the content of another file, and exits with 0 (R9, docs/backup.md).

Two names are hard links in the snapshot. One is later replaced by a temporary file and rename, and survives; the other is
lost. If the surviving name is first in the archive, `tar --skip-old-files` skips the content and links the lost name to the
replacement. A write to the restored name then overwrites the file that had survived.

The script runs the lines between `fsck --repair` and `site add` in ROAMFS_SOURCE/docs/backup.md. It has a lost shot on each
side of the surviving one in the order of names. --control makes copies instead of hard links.
"""
import os
import re
import shutil
import subprocess
from pathlib import Path

from operator_common import IS_CONTROL, SetupError, list_node_names, read_file, report_result, run_scenario, write_file

SURVIVING_SHOT, LOST_SHOTS = "s020", ("s010", "s030")


def run_recovery(cluster):
    document = Path(os.environ["ROAMFS_SOURCE"], "docs/backup.md").read_text()
    match = re.search(r"^roamfs fsck /studio --repair.*\n((?:.*\n)+?)roamfs site add", document, re.MULTILINE)
    if not match:
        raise SetupError("docs/backup.md has no command between `fsck --repair` and `site add`")
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    work = tokyo / "shows/alpha/work"
    surviving = work / SURVIVING_SHOT
    os.mkdir(tokyo / "backups")
    os.makedirs(surviving)
    for shot in LOST_SHOTS:
        os.mkdir(work / shot)
        write_file(work / shot / "rig.usd", b"monday")
        (shutil.copy if IS_CONTROL else os.link)(work / shot / "rig.usd", surviving / f"{shot}.usd")
    cluster.run_command("seal", work, "--as", tokyo / "backups/work-monday", "--copy-at", "tokyo", "--wait")
    for shot in LOST_SHOTS:
        write_file(surviving / "temporary", b"friday, saved at tokyo")
        os.rename(surviving / "temporary", surviving / f"{shot}.usd")
        cluster.run_command("hold", work / shot, "--at", "london")
    cluster.destroy_site("london")
    cluster.run_command("fsck", tokyo, "--repair")

    restore = subprocess.run(match[1].replace("roamfs ", f"{cluster.program} ").replace("/studio", str(tokyo)), shell=True, timeout=60, cwd=cluster.admin_directory, capture_output=True, text=True)
    print(f"     the restore exited with {restore.returncode} and printed {restore.stdout + restore.stderr!r}")
    for shot in LOST_SHOTS:
        report_result(f"restored {shot}/rig.usd", read_file(work / shot / "rig.usd"), b"monday")
        write_file(work / shot / "rig.usd", b"edit of the restored file")
        report_result(f"surviving {SURVIVING_SHOT}/{shot}.usd after a write to the restored file",
                      read_file(surviving / f"{shot}.usd"), b"friday, saved at tokyo")


run_scenario(run_recovery, ["tokyo", "london"])
