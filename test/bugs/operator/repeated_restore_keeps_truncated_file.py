#!/usr/bin/env python3
"""The restore of docs/backup.md, repeated after an interruption, succeeds and leaves a truncated file (R8).

"Each step may be repeated after an interruption." The second `tar --skip-old-files` skips the file that the first one
was writing, and the directories above it, which keep the owner root.

The script runs the lines between `fsck --repair` and `site add` in ROAMFS_SOURCE/docs/backup.md, sends them SIGINT
ever later until they finish, and runs them again. --control runs them twice without the signal.
"""
import os
import re
import signal
import subprocess
from pathlib import Path

from operator_common import IS_CONTROL, SetupError, list_node_names, read_file, report_result, run_scenario, write_file

FILE_BYTES = 96 << 20
USER_ID = 1000
FIRST_DELAY_S, DELAY_FACTOR = 0.005, 1.2


def run_recovery(cluster):
    document = Path(os.environ["ROAMFS_SOURCE"], "docs/backup.md").read_text()
    match = re.search(r"^roamfs fsck /studio --repair.*\n((?:.*\n)+?)roamfs site add", document, re.MULTILINE)
    if not match:
        raise SetupError("docs/backup.md has no command between `fsck --repair` and `site add`")
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    work, content = tokyo / "shows/alpha/work", os.urandom(FILE_BYTES)
    os.mkdir(tokyo / "backups")
    os.makedirs(work / "s020")
    write_file(work / "s020/cache.abc", content)
    for path in (work / "s020", work / "s020/cache.abc"):
        os.chown(path, USER_ID, USER_ID)
    cluster.run_command("seal", work, "--as", tokyo / "backups/work-monday", "--copy-at", "tokyo", "--wait")
    cluster.run_command("hold", work / "s020", "--at", "london")
    cluster.destroy_site("london")
    cluster.run_command("fsck", tokyo, "--repair")

    command = match[1].replace("roamfs ", f"{cluster.program} ").replace("/studio", str(tokyo))
    interruption_count = 0
    while True:
        run = subprocess.Popen(command, shell=True, cwd=cluster.admin_directory, start_new_session=True, stderr=subprocess.DEVNULL,
                               preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
        try:
            run.wait(60 if IS_CONTROL else FIRST_DELAY_S * DELAY_FACTOR ** interruption_count)
            break
        except subprocess.TimeoutExpired:
            os.killpg(run.pid, signal.SIGINT)
            run.wait(60)
            interruption_count += 1
    print(f"     the restore was interrupted {interruption_count} times")
    if (interruption_count == 0) != IS_CONTROL:
        raise SetupError(f"the first restore exited with {run.returncode}")
    last_run = subprocess.run(command, shell=True, timeout=60, cwd=cluster.admin_directory, capture_output=True, text=True)
    print(f"     the last restore exited with {last_run.returncode} and printed {last_run.stdout + last_run.stderr!r}")
    restored = read_file(work / "s020/cache.abc")
    report_result("length of the restored file", len(restored), FILE_BYTES, restored == content)
    report_result("owner of the restored directory", os.stat(work / "s020").st_uid, USER_ID)


run_scenario(run_recovery, ["tokyo", "london"])
