#!/usr/bin/env python3
"""After `truncate -s 1T f; truncate -s 0 f`, no quota refuses a write to f. The file may be prepared outside the tree, before the quota exists.

Expected: a tree at its limit refuses real growth of a file that has never had a byte in it (O52, issue 48 item 4).

--control omits the two truncations.
"""
from admin_common import *

LIMIT_BYTES, ROUND_COUNT, ROUND_BYTES = 1 << 20, 8, 16 << 20


def append_bytes(path):
    with open(path, "ab") as file:
        file.write(b"x" * ROUND_BYTES)


def test(simulation):
    mount_point = simulation.get_mount_point("vancouver-1")
    show, outside = f"{mount_point}/show", f"{mount_point}/outside"
    for directory in (show, outside):
        make_directory(directory, 0o777)

    def prepare_file():
        write_file(f"{outside}/file", b"")
        if not IS_CONTROL:
            os.truncate(f"{outside}/file", 1 << 40)
            os.truncate(f"{outside}/file", 0)

    run_as_user(ALICE_UID, prepare_file)
    simulation.run_roamfs("quota", "set", show, "--bytes", str(LIMIT_BYTES), check=True)
    run_as_user(ALICE_UID, lambda: os.rename(f"{outside}/file", f"{show}/file"))
    write_file(f"{show}/other", bytes(LIMIT_BYTES))
    time.sleep(6)
    require_condition(get_errno_name(os.mkdir, f"{show}/probe") == "EDQUOT", "the quota is not reached")
    for _ in range(ROUND_COUNT):
        run_as_user(ALICE_UID, lambda: get_errno_name(append_bytes, f"{show}/file"))
        time.sleep(1)
    byte_count = simulation.read_json("usage", show)["bytes"]
    report_result(byte_count == LIMIT_BYTES, "bytes in the tree", byte_count, LIMIT_BYTES)


run_test(test, "--sites", "1")
