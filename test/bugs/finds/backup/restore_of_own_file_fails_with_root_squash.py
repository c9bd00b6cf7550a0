#!/usr/bin/env python3
"""On a mount with root squash, a user restores their own file into a directory that they may change (docs/sealing.md, Commands).

The shot belongs to its lead, and is writable for the group. The file belongs to the artist who restores it, so the restore
creates only a file of the calling user, as docs/security.md requires. --control uses a mount without root squash.
"""
import os

from backup_common import *

LEAD_UID, ARTIST_UID, SHOW_GID = 1000, 1001, 500


def check_restore(simulation):
    vancouver = simulation.get_mount_path("vancouver")
    content = os.urandom(100_000)
    os.mkdir(f"{vancouver}/shot")
    os.chown(f"{vancouver}/shot", LEAD_UID, SHOW_GID)
    os.chmod(f"{vancouver}/shot", 0o2775)
    write_file(f"{vancouver}/shot/scene.usd", content)
    os.chown(f"{vancouver}/shot/scene.usd", ARTIST_UID, SHOW_GID)
    require_roamfs("seal", f"{vancouver}/shot", "--as", f"{vancouver}/snapshot")
    os.unlink(f"{vancouver}/shot/scene.usd")
    with simulation.start_extra_mount("vancouver", "workstation", *([] if IS_CONTROL else ["--root-squash"])) as workstation:
        result = run_roamfs("restore", f"{workstation}/snapshot/scene.usd", f"{workstation}/shot", uid=ARTIST_UID, gids=[SHOW_GID])
    report_result("exit status and error of restore", (result.returncode, result.stderr.strip()[-70:]), 0, result.returncode == 0)
    report_result("scene.usd has the content of the snapshot", read_file(f"{vancouver}/shot/scene.usd") == content, True)


run_script(check_restore, "--sites", 1, "--shards", 4)
