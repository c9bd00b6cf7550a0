"""`status --cert` reports a site as unreachable, although one of its nodes runs, while another site is down.

--control leaves london running.
"""
from operator_common import *


def run_queries(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    cluster.stop_nodes("tokyo-1", "tokyo-2", *list_node_names("london") * (not IS_CONTROL))
    report_result("queries of 40 in which tokyo is unreachable", sum(cluster.describe_site("tokyo") == "unreachable" for _ in range(40)), 0)


run_scenario(run_queries, ["tokyo", "london"], shard_count=1)
