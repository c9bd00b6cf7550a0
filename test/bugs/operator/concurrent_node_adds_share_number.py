#!/usr/bin/env python3
"""Two `node add` commands that run at once on one cluster file take the same node number, and repeating them fails for good.

With --control, they run one after the other.
"""
from operator_common import *


def check_additions(cluster):
    sites = ("tokyo", "london")
    cluster.start_nodes(*list_node_names(*sites))
    cluster.wait_until_healthy()

    def run_addition(arguments):
        return cluster.run_admin_command("node", "add", *arguments, check=False)

    for number in range(4, 9):
        additions = [(f"{site}-{number}", "--site", site, "--address", cluster.allocate_addresses(1)) for site in sites]
        with concurrent.futures.ThreadPoolExecutor(1 if IS_CONTROL else 2) as executor:
            print("exit statuses:", [result.returncode for result in executor.map(run_addition, additions)])
        repetitions = [run_addition(arguments) for arguments in additions * 3]
        if errors := [result.stderr.strip() for result in repetitions[-2:] if result.returncode]:
            break
    report_result("errors of the third repetition", errors, [])


run_scenario(check_additions, ["tokyo", "london"])
