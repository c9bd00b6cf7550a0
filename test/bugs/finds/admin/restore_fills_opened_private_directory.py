#!/usr/bin/env python3
"""A restore puts no name into a directory that admits a user whom its own had excluded (docs/trash.md, Private directories).

A file is removed from a tree with mode 700, which then gets mode 755. Root restores without --as. --control leaves the chmod out.
"""
from admin_common import *


def test(simulation):
    root = simulation.get_mount_point("vancouver-1")
    for top, name, arguments in ("first", "secret", ["first/secret"]), ("second", "docs/secret", ["second", "--since", "1h"]):
        os.makedirs(f"{root}/{top}/docs")
        os.chmod(f"{root}/{top}", 0o700)
        write_file(path := f"{root}/{top}/{name}", b"secret")
        os.unlink(path)
        if not IS_CONTROL:
            os.chmod(f"{root}/{top}", 0o755)
        result = simulation.run_roamfs("trash", "restore", *arguments, cwd=root)
        outcome = run_as_user(BOB_UID, lambda: read_file_or_errno(path))
        report_result(outcome != b"secret", f"another user's read after restore {arguments} (exit code {result.returncode})", outcome, "an error")


run_test(test, "--trash-retention", "24h", "--sites", "1", "--nodes-per-site", "1")
