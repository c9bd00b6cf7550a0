#!/usr/bin/env python3
"""After the documented recovery, a confirmed backup is at one site, and no output or document says so.

vancouver owns the backup, tokyo has its copy, and london has the source's extents. london is lost. It neither owned the
backup nor had a copy, so step 3 of docs/backup.md asks for no new one. The later loss of tokyo alone destroys the backup.

--control repeats `seal --copy-at tokyo --wait` after the first recovery.
"""
from sealing_common import *


def check_backup(simulation):
    vancouver = simulation.get_mount_path("vancouver")
    work, backup, content = f"{vancouver}/work", f"{vancouver}/backup", os.urandom(300_000)
    os.makedirs(f"{work}/render")
    require_roamfs("move", f"{work}/render", "--to", "london", "--wait")
    write_file(f"{simulation.get_mount_path('london')}/work/render/frame", content)
    require_roamfs("seal", work, "--as", backup, "--copy-at", "tokyo", "--wait")
    print("before:", json.loads(require_roamfs("where", backup, "--json"))["seal"])
    print("first repair:", simulation.remove_site("london", "vancouver"))
    simulation.run_command("site", "add", "london")
    if IS_CONTROL:
        require_roamfs("seal", backup, "--copy-at", "tokyo", "--wait")
    time.sleep(10)
    print("after:", json.loads(require_roamfs("where", backup, "--json"))["seal"])
    print("exit status of fsck:", run_roamfs("fsck", vancouver).returncode)
    repair = simulation.remove_site("tokyo", "vancouver")
    report_result("incomplete after the loss of tokyo", repair["incomplete"], [])
    report_result("file of the backup", compare_file(f"{backup}/render/frame", content), "equal")


run_script(check_backup, "--sites", "3", "--shards", "4")
