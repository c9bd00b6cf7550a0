#!/usr/bin/env python3
"""The restore of docs/backup.md makes a lost private directory readable for all users, and read-only for its owner (S5, A2).

`mkdir -p` creates the top directory with the owner root and mode 0755, and `tar --skip-old-files` then skips it,
although the snapshot has its owner and mode.

The script runs the lines between `fsck --repair` and `site add` in ROAMFS_SOURCE/docs/backup.md.
With --control the top directory survives, and only its subdirectory is lost.
"""
import os
import re
import subprocess
from pathlib import Path

from operator_common import IS_CONTROL, SetupError, list_node_names, read_file, report_result, run_scenario, write_file

OWNER_ID, OTHER_USER_ID = 1000, 2000


def is_permitted(user_id, *command):
    return subprocess.run(command, user=user_id, group=user_id, extra_groups=[], capture_output=True, timeout=30).returncode == 0


def run_recovery(cluster):
    document = Path(os.environ["ROAMFS_SOURCE"], "docs/backup.md").read_text()
    match = re.search(r"^roamfs fsck /studio --repair.*\n((?:.*\n)+?)roamfs site add", document, re.MULTILINE)
    if not match:
        raise SetupError("docs/backup.md has no command between `fsck --repair` and `site add`")
    os.umask(0o022)
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    work = tokyo / "shows/alpha/work"
    os.mkdir(tokyo / "backups")
    os.makedirs(work / "s020")
    write_file(work / "s020/scene.usd", b"confidential")
    os.chown(work, OWNER_ID, OWNER_ID)
    os.chmod(work, 0o2770)
    if is_permitted(OTHER_USER_ID, "cat", work / "s020/scene.usd") or not is_permitted(OWNER_ID, "touch", work / "before"):
        raise SetupError("mode 02770 does not apply before the loss")
    cluster.run_command("seal", work, "--as", tokyo / "backups/work-monday", "--copy-at", "tokyo", "--wait")
    cluster.run_command("hold", work / "s020" if IS_CONTROL else work, "--at", "london")
    cluster.destroy_site("london")
    cluster.run_command("fsck", tokyo, "--repair")

    subprocess.run(match[1].replace("roamfs ", f"{cluster.program} ").replace("/studio", str(tokyo)), shell=True, timeout=60, cwd=cluster.admin_directory)
    report_result("content of the lost file", read_file(work / "s020/scene.usd"), b"confidential")
    report_result("another user can read it", is_permitted(OTHER_USER_ID, "cat", work / "s020/scene.usd"), False)
    report_result("the owner of the directory can create a file in it", is_permitted(OWNER_ID, "touch", work / "after"), True)


run_scenario(run_recovery, ["tokyo", "london"])
