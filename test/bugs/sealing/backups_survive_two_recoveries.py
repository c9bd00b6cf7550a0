#!/usr/bin/env python3
"""Two sites are lost in turn, and the recovery of docs/backup.md follows each loss.

The show is split among three sites, and its manifest is too long for the root's inode. Its backup names only tokyo. A second
snapshot has no copy, and shares the same extents. After both recoveries the show is deleted, and both trees
must have their content once that space has been reclaimed.

--control loses no site.
"""
import os
import re
import shutil
import time

from sealing_common import *

SITE_NAMES = ("vancouver", "tokyo", "london")
RECLAIM_SECONDS = 70


def list_differences(directory, contents):
    return [(name, outcome) for name, content in contents.items() if (outcome := compare_file(f"{directory}/{name}", content)) != "equal"][:5]


def restore_show(mount):
    with open(f"{os.environ['ROAMFS_SOURCE']}/docs/backup.md") as document:
        commands = re.search(r"^roamfs fsck /studio --repair.*\n((?:.*\n)+?)roamfs site add", document.read(), re.MULTILINE)[1]
    subprocess.run(["bash", "-e", "-o", "pipefail", "-c", commands.replace("roamfs ", f"{PROGRAM} ").replace("/studio", mount)], check=True, timeout=120)


def check_two_recoveries(simulation):
    vancouver = simulation.get_mount_path("vancouver")
    work, backup, contents = f"{vancouver}/shows/alpha/work", f"{vancouver}/backups/work-monday", {}
    os.makedirs(f"{vancouver}/backups")
    for site in SITE_NAMES:
        os.makedirs(f"{work}/{site}")
        for index in range(30):
            contents[f"{site}/file{index}"] = os.urandom(4096 if index % 3 else 300_000)
            write_file(f"{work}/{site}/file{index}", contents[f"{site}/file{index}"])
        require_roamfs("move", f"{work}/{site}", "--to", site, "--wait")
    require_roamfs("seal", work, "--as", backup, "--copy-at", "tokyo", "--wait")
    require_roamfs("seal", work, "--as", f"{vancouver}/backups/uncopied")

    for lost_site in () if IS_CONTROL else ("tokyo", "london"):
        repair = simulation.remove_site(lost_site, "vancouver")
        report_result(f"incomplete after the loss of {lost_site}", repair["incomplete"], [])
        restore_show(vancouver)
        report_result("differences of the restored show", list_differences(work, contents), [])
        simulation.run_command("site", "add", lost_site)
        require_roamfs("seal", backup, "--copy-at", lost_site, "--wait")
        require_roamfs("seal", f"{vancouver}/backups/uncopied", "--as", f"{vancouver}/backups/after-{lost_site}")

    shutil.rmtree(work)
    time.sleep(RECLAIM_SECONDS)
    simulation.restart_mount("vancouver")
    for name in sorted(os.listdir(f"{vancouver}/backups")):
        report_result(f"differences of {name}", list_differences(f"{vancouver}/backups/{name}", contents), [])
    report_result("exit status of fsck", run_roamfs("fsck", vancouver).returncode, 0)


run_script(check_two_recoveries, "--sites", "3", "--shards", "4")
