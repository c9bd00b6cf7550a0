#!/usr/bin/env python3
"""The path that `fsck --repair` prints as the last whole snapshot before the loss can be restored afterwards (830, docs/backup.md).

The shot is at tokyo, and its snapshot directory at london, which is lost. --control has that directory at tokyo.
"""
import re

from backup_common import *


def check_recovery(simulation):
    tokyo = simulation.get_mount_path("tokyo")
    for name, site in ("shot", "tokyo"), ("snapshots", "tokyo" if IS_CONTROL else "london"):
        os.mkdir(f"{tokyo}/{name}")
        require_roamfs("hold", f"{tokyo}/{name}", "--at", site)
    write_file(f"{tokyo}/shot/scene.usd", b"scene")
    require_roamfs("protect", f"{tokyo}/shot", "--every", "10s", "--into", f"{tokyo}/snapshots", "--copy-at", "vancouver")
    wait_until(lambda: simulation.get_protection("/shot").get("recovery_snapshot"), "the first snapshot is complete")
    simulation.run_command("site", "destroy", "london")
    time.sleep(30)
    output = simulation.recover_from_loss("london", "tokyo", is_destroyed=True)
    path, = re.findall(r'^last whole snapshot before the loss: "(.*)"$', output, re.MULTILINE)
    time.sleep(20)
    result = run_roamfs("restore", tokyo + path, f"{tokyo}/restored")
    report_result(f"error of the restore of {path}", result.returncode and result.stderr, 0)


run_script(check_recovery, "--sites", 3, "--shards", 2)
