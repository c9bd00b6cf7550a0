#!/usr/bin/env python3
"""The planned retirement of a site must keep a file that a program at another site has open, or list it (R6).

A program at the remaining site opens a texture that the retiring site owns. That site publishes a new version by rename. The operator then follows
docs/backup.md, "Retire a site". `site remove` lists nothing and succeeds, so the descriptor must still return the old version.
--control leaves the rename out.
"""
from backup_common import *


def check_retirement(simulation):
    remaining_site, retired_site = "vancouver", "tokyo"
    remaining, retired = simulation.get_mount_path(remaining_site), simulation.get_mount_path(retired_site)
    content = os.urandom(3 << 20)
    os.mkdir(f"{retired}/library")
    write_file(f"{retired}/library/texture", content)
    with open(f"{remaining}/library/texture", "rb", buffering=0) as file:
        if not IS_CONTROL:
            write_file(f"{retired}/library/texture.new", b"new version")
            os.rename(f"{retired}/library/texture.new", f"{retired}/library/texture")
        require_roamfs("move", remaining, "--to", remaining_site, "--wait")
        report_result("the descriptor returns its bytes before the removal", os.pread(file.fileno(), 4096, 0) == content[:4096], True)
        simulation.run_command("site", "destroy", retired_site)
        time.sleep(5)
        result = simulation.run_admin_command("site", "remove", retired_site)
        if "unlinked" in result.stdout + result.stderr or "texture" in result.stdout:
            return report_result("site remove lists the file, and is refused", result.returncode, 1)
        require_success(result)
        print(result.stderr.strip())
        require_roamfs("fsck", remaining, "--repair")
        try:
            outcome = "the saved bytes" if os.pread(file.fileno(), 1 << 20, 1 << 20) == content[1 << 20:2 << 20] else "other bytes"
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        report_result("a read after the removal", outcome, "the saved bytes")


run_script(check_retirement, "--sites", 2, "--shards", 4)
