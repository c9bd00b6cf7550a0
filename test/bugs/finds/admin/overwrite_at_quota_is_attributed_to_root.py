#!/usr/bin/env python3
"""At a byte quota, the trash entry of an overwrite names root as the user, so the user who overwrote the file may not get it back.

docs/trash.md: after a change of a directory above, "root and the users who owned or removed the entry get it".

--control sets a quota that is not reached.
"""
from admin_common import *


def test(simulation):
    show = f"{simulation.get_mount_point('vancouver-1')}/show"
    make_directory(show, 0o700, 0, ALICE_UID)
    os.chmod(show, 0o770)  # This precedes the entry, so it must not hide it.
    write_file(f"{show}/other", bytes(2 << 20))
    write_file(f"{show}/scene", b"o" * 300_000, 0o664, BOB_UID, ALICE_UID)
    simulation.run_roamfs("quota", "set", show, "--bytes", "1GiB" if IS_CONTROL else "1MiB", check=True)
    time.sleep(6)
    run_as_user(ALICE_UID, lambda: write_file(f"{show}/scene", b"mistake"))
    users = [entry["by_uid"] for entry in simulation.read_json("trash", "list", show)["entries"]]
    report_result(users == [ALICE_UID], "by_uid of the entries", users, [ALICE_UID])
    home = f"{os.path.dirname(show)}/home"
    make_directory(home, 0o777)
    result = simulation.run_roamfs("trash", "restore", f"{show}/scene", "--as", f"{home}/scene", uid=ALICE_UID)
    report_result(result.returncode == 0, "restore by the user who overwrote the file", (result.returncode, result.stderr), 0)


run_test(test, "--sites", "1", "--trash-retention", "1h")
