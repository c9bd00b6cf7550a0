#!/usr/bin/env python3
"""A restore must return a file to its directory if that admits no further user (docs/trash.md, Private directories).

After the removal, the directory loses one user of its ACL, or its group's write permission. --control leaves those changes out.
"""
import struct

from admin_common import *

ACL_XATTR, NO_ID = "system.posix_acl_access", 0xFFFFFFFF


def encode_acl(*user_ids):
    entries = [(1, 7, NO_ID), *((2, 7, user_id) for user_id in user_ids), (4, 7, NO_ID), (16, 7, NO_ID), (32, 0, NO_ID)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def test(simulation):
    restrictions = {"chmod": lambda path: os.chmod(path, 0o750), "revocation": lambda path: os.setxattr(path, ACL_XATTR, encode_acl(ALICE_UID))}
    for name, restrict_directory in restrictions.items():
        os.mkdir(directory := f"{simulation.get_mount_point('vancouver-1')}/{name}")
        os.setxattr(directory, ACL_XATTR, encode_acl(*sorted((ALICE_UID, BOB_UID))))
        write_file(f"{directory}/scene", b"content")
        os.unlink(f"{directory}/scene")
        if not IS_CONTROL:
            restrict_directory(directory)
        result = simulation.run_roamfs("trash", "restore", f"{directory}/scene")
        report_result(result.returncode == 0, f"exit code of the restore after a {name} ({result.stderr.strip()[-120:]})", result.returncode, 0)


run_test(test, "--trash-retention", "24h", "--sites", "1", "--nodes-per-site", "1")
