"""tokyo starts once on copies, which london records, and which never serve. Its own disks are then rejected.

paris agrees with the copies and stops before london agrees, so their admission is never complete.
--control stops the copies before london answers.
"""
from operator_common import *

TOKYO_NODES, LONDON_NODES, PARIS_NODES = map(list_node_names, ("tokyo", "london", "paris"))


def run_restarts(cluster):
    cluster.start_nodes(*TOKYO_NODES, *LONDON_NODES, *PARIS_NODES)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*TOKYO_NODES, *LONDON_NODES)
    for directory in map(cluster.get_data_directory, TOKYO_NODES):
        directory.rename(f"{directory}.current")
        copy_directory(f"{directory}.current", directory)
    cluster.start_nodes(*TOKYO_NODES)
    poll_until(lambda: (cause := cluster.describe_site("tokyo")).startswith("tokyo is waiting for london") and ", paris" not in cause, 20)
    cluster.stop_nodes(*PARIS_NODES)
    if not IS_CONTROL:
        cluster.start_nodes(*LONDON_NODES)
        poll_until(lambda: "london" not in cluster.describe_site("tokyo"), 20)
        time.sleep(2)  # london has agreed, and now records the copies.
    cluster.stop_nodes(*TOKYO_NODES)
    for directory in map(cluster.get_data_directory, TOKYO_NODES):
        shutil.rmtree(directory)
        os.rename(f"{directory}.current", directory)
    cluster.start_nodes(*TOKYO_NODES, *PARIS_NODES, *LONDON_NODES * IS_CONTROL)
    poll_until(lambda: cluster.describe_site("tokyo").startswith(("serves", "the disks of tokyo are outdated")), 60)
    report_result("tokyo on its own disks", cluster.describe_site("tokyo"), "serves")


run_scenario(run_restarts, ["tokyo", "london", "paris"], shard_count=1)
