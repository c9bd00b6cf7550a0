#!/usr/bin/env python3
"""After another mount has renamed a directory above a mount point, tree commands act on the files that the mount point covers.

shot/cache has a tmpfs on it. Another mount renames shot to old. 10 s later, `roamfs rm -r old/cache/file` removes the covered file instead
of that in the tmpfs, and `roamfs rm -r old` removes the mount point. Both exit with 0.

Expected: the covered file stays, as with rm(1) (docs/operations.md: EBUSY before any change).

--control runs rm(1).
"""
from admin_common import *

SCRIPT = """set -e
for name in 1 2; do mount -t tmpfs tmpfs shot$name/cache; touch shot$name/cache/file; mv "$1"/shot$name "$1"/old$name; done
sleep 10; shift; set +e
"$@" -r old1/cache/file; echo $?
"$@" -r old2; echo $?"""


def test(simulation):
    own_mount, other_mount = (simulation.get_mount_point(name) for name in ("vancouver-1", "vancouver-2"))
    for name in "12":
        os.makedirs(f"{own_mount}/shot{name}/cache")
        write_file(f"{own_mount}/shot{name}/cache/file", b"covered")
    command = ["rm"] if IS_CONTROL else [simulation.program, "rm"]
    statuses = run_program("unshare", "--mount", "sh", "-c", SCRIPT, "sh", other_mount, *command, cwd=own_mount, check=True).stdout.split()
    for name, argument, status in zip("12", ("old1/cache/file", "old2"), statuses):
        content = read_file_or_errno(f"{other_mount}/old{name}/cache/file")
        report_result(content == b"covered", f"the covered file after rm -r {argument}, which exited with {status}", content, b"covered")


run_test(test, "--sites", "1", "--mounts-per-site", "2")
