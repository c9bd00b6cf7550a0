"""A running mount refuses the current disks after a copy, which never served, has run beside an admitted node.

Two copies confirm each other while tokyo-1 is paused. One stops, so tokyo-1 stays admitted when it resumes, and announces the site history of the other.
--control restarts both nodes on their own disks.
"""
from operator_common import *

RESTARTED_NODES = ["tokyo-2", "tokyo-3"]


def run_restarts(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    path = cluster.start_mount("workstation", "tokyo") / "saved"
    write_file(path, b"saved")
    cluster.wait_until_healthy()
    cluster.stop_nodes(*RESTARTED_NODES)
    cluster.nodes["tokyo-1"].send_signal(signal.SIGSTOP)
    copied_directories = [] if IS_CONTROL else list(map(cluster.get_data_directory, RESTARTED_NODES))
    for directory in copied_directories:
        directory.rename(f"{directory}.current")
        copy_directory(f"{directory}.current", directory)
    cluster.start_nodes(*RESTARTED_NODES)
    time.sleep(10)
    cluster.stop_nodes("tokyo-3")
    cluster.nodes["tokyo-1"].send_signal(signal.SIGCONT)
    time.sleep(6)
    cluster.stop_nodes("tokyo-1", "tokyo-2")
    for directory in copied_directories:
        shutil.rmtree(directory)
        os.rename(f"{directory}.current", directory)
    cluster.start_nodes(*RESTARTED_NODES)
    wait_until(lambda: cluster.describe_site("tokyo") == "serves", "tokyo serves")
    poll_until(lambda: read_file(path) == b"saved", 15)
    report_result("the saved file on the running mount", read_file(path), b"saved")


run_scenario(run_restarts, ["tokyo"], shard_count=1)
