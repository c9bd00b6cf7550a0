#!/usr/bin/env python3
"""`site remove` must stop listing an unlinked file once its program has closed it (R6; docs/backup.md, "Let the program finish").

A program at vancouver removes a file of tokyo while it has it open, and closes it at once. The operator then retires tokyo.
--control closes the file before the removal of its name. --late-close closes it after tokyo's stop and the first `site remove`.
"""
from backup_common import *


def check_retirement(simulation):
    remaining, retired = simulation.get_mount_path("vancouver"), simulation.get_mount_path("tokyo")
    write_file(f"{retired}/texture", os.urandom(1 << 20))
    require_roamfs("hold", f"{retired}/texture", "--at", "tokyo")
    file = open(f"{remaining}/texture", "rb", buffering=0)
    if IS_CONTROL:
        file.close()
        time.sleep(1)
    os.unlink(f"{remaining}/texture")
    if "--late-close" not in sys.argv:
        file.close()
    require_roamfs("move", remaining, "--to", "vancouver", "--wait")
    result = simulation.run_admin_command("site", "remove", "tokyo")
    print(f"while tokyo runs: {result.stdout!r} {result.stderr!r}")
    simulation.run_command("site", "destroy", "tokyo")
    time.sleep(5)
    if not file.closed:
        print(f"before the close: {simulation.run_admin_command('site', 'remove', 'tokyo').stdout!r}")
        file.close()
    deadline = time.monotonic() + 70
    while (result := simulation.run_admin_command("site", "remove", "tokyo")).returncode != 0 and time.monotonic() < deadline:
        time.sleep(5)
    print(result.stderr.strip())
    report_result("site remove, up to 70 s after the last close", (result.returncode, result.stdout), (0, ""))


run_script(check_retirement, "--sites", 2, "--shards", 4)
