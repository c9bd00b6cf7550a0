#!/usr/bin/env python3
"""A saved file stays unreadable although a running node has a good replica of it.

tokyo-1 is down during a save. tokyo-2 then crashes, and one bit flips at tokyo-3. tokyo-2 is replaced, and returns with its disk.
Its first sweep is 5 minutes after its start. --control flips no bit.
"""
import os
import signal

from operator_common import IS_CONTROL, Cluster, list_node_names, poll_until, read_file, report_result, run_scenario, write_file


def check_replacement(cluster: Cluster) -> None:
    cluster.set_replacement_timeout("6s")
    cluster.start_nodes(*list_node_names("tokyo", node_count=4))
    cluster.wait_until_healthy()
    path, content = cluster.start_mount("workstation", "tokyo") / "file", os.urandom(300_000)
    cluster.stop_nodes("tokyo-1")
    write_file(path, content)
    cluster.stop_mount("workstation")
    cluster.stop_nodes("tokyo-2", signal_number=signal.SIGKILL)
    for segment_path in () if IS_CONTROL else (cluster.get_data_directory("tokyo-3") / "extents/segments").iterdir():
        if (offset := segment_path.read_bytes().find(content[:64])) >= 0:
            with open(segment_path, "r+b") as file:
                os.pwrite(file.fileno(), bytes([content[0] ^ 1]), offset)
    cluster.start_nodes("tokyo-1")
    cluster.wait_until_healthy()
    cluster.start_nodes("tokyo-2")
    cluster.start_mount("workstation", "tokyo")
    is_intact = poll_until(lambda: read_file(path) == content, 330, 5)
    report_result("the file, 330 s after the return of tokyo-2", "intact" if is_intact else read_file(path)[:80], "intact")


run_scenario(check_replacement, ["tokyo"], timeout_s=450, shard_count=1, node_count=4)
