#!/usr/bin/env python3
"""A node with a damaged state database advises to discard its directory while that has the only copy of a saved file.

tokyo-3 is down during a save. tokyo-1 and tokyo-2 then crash, and are replaced. tokyo-2 returns with an empty disk, and tokyo-1
with a damaged state database. The script follows the remedy that tokyo-1 prints, or docs/operations.md if that does not apply.
With --before-replacement they return before they are replaced. --control damages nothing.
"""
import os
import shutil
import signal
import sys

from operator_common import IS_CONTROL, Cluster, list_node_names, read_file, report_result, run_scenario, wait_until, write_file


def get_node_status(cluster: Cluster, name: str) -> dict:
    return next((node for node in cluster.get_status().get("tokyo", {}).get("nodes", []) if node["id"] == name), {})


def follow_remedy(cluster: Cluster) -> None:
    cluster.nodes.pop("tokyo-1").wait(30)
    remedy, status = cluster.read_log("tokyo-1").splitlines()[-1], cluster.run_admin_command("status", check=False).stdout
    print(remedy, status, sep="\n")
    applies = "no leader" not in status and not any(text in status and text in remedy for text in ("copying file data", "may have the only copy"))
    directory = cluster.get_data_directory("tokyo-1")
    (directory if applies else directory / "raft").rename(cluster.directory / "aside")
    cluster.start_nodes("tokyo-1")


def check_remedy(cluster: Cluster) -> None:
    cluster.set_replacement_timeout("6s")
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.start_nodes("tokyo-4", "tokyo-5", flags=("--capacity-mib", 1))  # They take over the metadata, and no file data.
    cluster.wait_until_healthy()
    mount_path, content = cluster.start_mount("workstation", "tokyo"), os.urandom(300_000)
    for index in range(32):
        write_file(mount_path / f"earlier-{index}", os.urandom(128 << 10))
    write_file(mount_path / "file", b"")  # The full nodes would refuse a new file.
    for name in ("tokyo-1", "tokyo-2"):
        cluster.nodes["drain"] = cluster.start_process("drain", "node", "drain", name, "--cert", cluster.admin_directory / "admin.pem")
        wait_until(lambda: get_node_status(cluster, name).get("replicas") == 1, f"{name} has only file data")
        cluster.stop_nodes("drain", signal_number=signal.SIGKILL)
    cluster.stop_nodes("tokyo-3")
    wait_until(lambda: not cluster.get_status()["tokyo"]["shards_copying_extents"], "the full learner is cancelled")
    write_file(mount_path / "file", content)
    cluster.stop_mount("workstation")
    cluster.stop_nodes(*cluster.nodes)
    cluster.start_nodes("tokyo-3", "tokyo-4", "tokyo-5")
    wait_until(lambda: cluster.describe_site("tokyo") == "serves" and not cluster.get_status()["tokyo"]["leaderless_shards"], "tokyo serves")
    if "--before-replacement" not in sys.argv:
        wait_until(lambda: all(get_node_status(cluster, name)["extent_bytes"] >= 4 << 20 for name in cluster.nodes)
                   and not cluster.get_status()["tokyo"]["shards_copying_extents"], "both nodes are replaced")

    shutil.rmtree(cluster.get_data_directory("tokyo-2"))
    for path in () if IS_CONTROL else (cluster.get_data_directory("tokyo-1") / "raft/state").glob("MANIFEST-*"):
        path.write_bytes(b"\xa5" * path.stat().st_size)
    cluster.start_nodes("tokyo-1", "tokyo-2")
    if not IS_CONTROL:
        follow_remedy(cluster)
    cluster.wait_until_healthy()
    actual = read_file(cluster.start_mount("workstation", "tokyo") / "file")
    report_result("the file", "intact" if actual == content else actual[:80], "intact")


run_scenario(check_remedy, ["tokyo"], shard_count=1, node_count=5)
