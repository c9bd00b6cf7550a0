#!/usr/bin/env python3
"""A `move` without --wait succeeds and leaves a file at its owner while an earlier move to another site copies its extents.

--control waits for the first move.
"""
from sealing_common import *


def get_owner(path):
    return json.loads(require_roamfs("where", path, "--json"))["owner"]


def check_moves(simulation):
    shot = f"{simulation.get_mount_path('vancouver')}/shot"
    os.mkdir(shot)
    write_file(f"{shot}/cache", os.urandom(20 << 20))
    simulation.run_command("link", "vancouver", "tokyo", "--mbit", "30")
    require_roamfs("move", shot, "--to", "tokyo", *(["--wait"] if IS_CONTROL else []))
    time.sleep(1)
    require_roamfs("move", shot, "--to", "london")
    deadline = time.monotonic() + 40
    while (owners := [get_owner(shot), get_owner(f"{shot}/cache")]) != ["london"] * 2 and time.monotonic() < deadline:
        time.sleep(2)
    report_result("owners of the directory and its file", owners, ["london"] * 2)


run_script(check_moves, "--sites", "3", "--shards", "4")
