#!/usr/bin/env python3
"""`trash restore --since` undoes `rm -r dir/*` (docs/trash.md; S28). Only a move of a directory inside the tree leaves names out.

Every directory has mode 755. The emptied directory moves to another parent before root restores it. --control leaves the move out.
"""
from admin_common import *

DIRECTORY_COUNT = 12


def test(simulation):
    root = simulation.get_mount_point("vancouver-1")
    os.mkdir(f"{root}/done")
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{root}/shot/{index}")
        write_file(f"{root}/shot/{index}/scene", b"scene")
    run_program("sh", "-c", "rm -r shot/*", cwd=root, check=True)
    shot = f"{root}/shot" if IS_CONTROL else f"{root}/done/shot"
    os.rename(f"{root}/shot", shot)
    result = simulation.run_roamfs("trash", "restore", shot, "--since", "1h")
    print("\n".join(result.stderr.splitlines()[:2]))
    restored_count = len(os.listdir(shot))
    report_result(restored_count == DIRECTORY_COUNT, "restored directories", restored_count, DIRECTORY_COUNT)


run_test(test, "--trash-retention", "24h", "--sites", "1", "--nodes-per-site", "1")
