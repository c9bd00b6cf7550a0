#!/usr/bin/env python3
"""`node drain` still waits for good without a message (bug 219) if the only possible successor lacks the space. `status` says healthy.

--control gives the successor enough space.
"""
import os
import subprocess

from operator_common import IS_CONTROL, list_node_names, report_result, run_scenario, wait_until, write_file

DRAIN_TIMEOUT_S = 60


def check_drain(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    mount_path = cluster.start_mount("tokyo-ws", "tokyo")
    for index in range(60):
        write_file(mount_path / f"file-{index}", os.urandom(1 << 20))
    cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
    cluster.start_nodes("tokyo-4", flags=["--capacity-mib", 1024 if IS_CONTROL else 32])
    wait_until(lambda: all(node["state"] == "up" for node in cluster.get_status()["tokyo"]["nodes"]), "tokyo-4 is up")
    try:
        result = cluster.run_admin_command("node", "drain", "tokyo-1", check=False, timeout_s=DRAIN_TIMEOUT_S)
        has_ended, output = True, f"{result.stderr}exit status {result.returncode}"
    except subprocess.TimeoutExpired as error:
        has_ended, output = False, error.stderr
    print(output, cluster.run_admin_command("status").stdout, sep="\n")
    report_result(f"`node drain` returns or fails within {DRAIN_TIMEOUT_S} s", has_ended, True)


run_scenario(check_drain, ["tokyo"])
