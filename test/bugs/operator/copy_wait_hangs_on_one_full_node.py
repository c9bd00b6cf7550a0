#!/usr/bin/env python3
"""`seal --copy-at --wait` never returns if one node of the copy lacks space (S9; docs/sealing.md: it "fails if one lacks space").

One of tokyo's three nodes has room for half of the tree. The other two complete the copy, and the command then
prints the same progress line for good, without a cause. --control gives that node enough space.
"""
import os
import subprocess

from operator_common import IS_CONTROL, list_node_names, report_result, run_scenario, write_file

FILE_COUNT, FILE_BYTES = 12, 5 << 20
COMMAND_TIMEOUT_S = int(os.environ.get("COMMAND_TIMEOUT_S", 45))


def check_copy(cluster):
    cluster.start_nodes(*list_node_names("london"), "tokyo-1", "tokyo-2")
    cluster.start_nodes("tokyo-3", flags=["--capacity-mib", 300 if IS_CONTROL else 30])
    cluster.wait_until_healthy()
    london = cluster.start_mount("london-ws", "london")
    os.mkdir(london / "work")
    for index in range(FILE_COUNT):
        write_file(london / "work" / str(index), os.urandom(FILE_BYTES))
    try:
        result = cluster.run_command("seal", london / "work", "--as", london / "backup", "--copy-at", "tokyo", "--wait", check=False, timeout_s=COMMAND_TIMEOUT_S)
        outcome = "success" if result.returncode == 0 else "lack of space" if "space" in result.stderr else result.stderr[-200:]
    except subprocess.TimeoutExpired as error:
        outcome = f"running after {COMMAND_TIMEOUT_S} s: {(error.stderr or b'').splitlines()[-1:]}"
    report_result("seal --copy-at tokyo --wait", outcome, "success" if IS_CONTROL else "lack of space")


run_scenario(check_copy, ["london", "tokyo"], timeout_s=COMMAND_TIMEOUT_S + 120)
