#!/usr/bin/env python3
"""A path follows the renames of the directories above it (docs/trash.md; S28), also after a seal (fix of 920).

A file is removed, its tree is sealed, unsealed and renamed. --control leaves the seal and the unseal out.
"""
from admin_common import *


def test(simulation):
    root = simulation.get_mount_point("vancouver-1")
    os.makedirs(f"{root}/staging/textures")
    write_file(f"{root}/staging/textures/bark", b"texture")
    os.unlink(f"{root}/staging/textures/bark")
    if not IS_CONTROL:
        simulation.run_roamfs("seal", f"{root}/staging", "--wait", check=True)
        simulation.run_roamfs("unseal", f"{root}/staging", check=True)
    os.rename(f"{root}/staging", f"{root}/v1")
    entry_count = len(simulation.read_json("trash", "list", f"{root}/v1")["entries"] or [])
    report_result(entry_count == 1, "entries below v1", entry_count, 1)
    result = simulation.run_roamfs("trash", "restore", root, "--since", "1h")
    names = sorted(os.path.relpath(f"{directory}/{name}", root) for directory, _, files in os.walk(root) for name in files)
    report_result(names == ["v1/textures/bark"], f"files after restore --since (exit code {result.returncode})", names, ["v1/textures/bark"])


run_test(test, "--trash-retention", "24h", "--sites", "1", "--nodes-per-site", "1")
