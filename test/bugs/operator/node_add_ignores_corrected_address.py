"""`node add` with a corrected address prints "Added", but all sites keep dialling the first address.

The first `node add` has a mistyped address. The command refuses another address for that name, so the administrator corrects
the cluster file and repeats it. It succeeds. The node is started with that file and never joins.

--control gives the right address the first time.
"""
from operator_common import *


def run_node_add(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    mistyped_address, address = cluster.allocate_addresses(1), cluster.allocate_addresses(1)
    cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", address if IS_CONTROL else mistyped_address)
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace(f'"{mistyped_address}:', f'"{address}:'))
    result = cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", address, check=False)
    print(result.stderr.strip())
    if result.returncode:
        return  # A refusal is not a false report.
    cluster.start_nodes("tokyo-4")

    def get_node_state():
        row = next(line for line in cluster.run_admin_command("status").stdout.splitlines() if line.startswith("tokyo-4"))
        return "up" if " up" in row else row

    poll_until(lambda: get_node_state() == "up", 20)
    report_result(f"state of tokyo-4, which listens on {address}", get_node_state(), "up")


run_scenario(run_node_add, ["tokyo"])
