#!/usr/bin/env python3
"""`node drain` waits without a message if its only successor was added but does not run. With --control, that node runs."""
from operator_common import *

DRAIN_TIMEOUT_S = 75


def check_drain(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
    if IS_CONTROL:
        cluster.start_nodes("tokyo-4")
    try:
        output, has_ended = cluster.run_admin_command("node", "drain", "tokyo-1", check=False, timeout_s=DRAIN_TIMEOUT_S).stderr, True
    except subprocess.TimeoutExpired as error:
        output, has_ended = error.stderr.decode(), False
    report_result(f"the output within {DRAIN_TIMEOUT_S} s", output, "a result, or the name tokyo-4", has_ended or "tokyo-4" in output)


run_scenario(check_drain, ["tokyo"])
