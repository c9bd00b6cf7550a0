"""`unseal` gives a file with extents its modification time as ctime, if that time is in the future.

--control uses a modification time in the past.
"""
from operator_common import *

YEAR_NS = 365 * 86400 * 10**9


def run_unseal_with_future_mtime(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    tree_path = cluster.start_mount("tokyo-ws", "tokyo") / "shot"
    tree_path.mkdir()
    write_file(tree_path / "frame", os.urandom(200_000))
    mtime_ns = time.time_ns() + (-YEAR_NS if IS_CONTROL else YEAR_NS)
    os.utime(tree_path / "frame", ns=(mtime_ns, mtime_ns))
    cluster.run_command("seal", tree_path)
    cluster.run_command("unseal", tree_path)
    status = os.stat(tree_path / "frame")
    report_result("mtime after unseal", status.st_mtime_ns, mtime_ns)
    report_result("days from now to the ctime", round((status.st_ctime - time.time()) / 86400), 0)


run_scenario(run_unseal_with_future_mtime, ["tokyo"], timeout_s=90)
