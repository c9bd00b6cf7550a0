#!/usr/bin/env python3
"""One full node makes saves fail with ENOSPC, although the two others of its site have space.

docs/guarantees.md lets one node per site fail to write without an error. --control gives that node enough space.
"""
import os
import time

from operator_common import IS_CONTROL, list_node_names, read_file, report_result, run_scenario, write_file

FILE_COUNT = 40


def check_saves(cluster):
    cluster.start_nodes(*list_node_names("london"), "tokyo-1", "tokyo-2")
    cluster.start_nodes("tokyo-3", flags=["--capacity-mib", 300 if IS_CONTROL else 8])
    cluster.wait_until_healthy()
    mounts = [cluster.start_mount(f"{site}-ws", site) for site in ("tokyo", "london")]
    os.mkdir(mounts[0] / "work")
    cluster.run_command("hold", mounts[0] / "work", "--at", "tokyo")
    failures = []
    for index in range(FILE_COUNT):
        content = os.urandom(1 << 20 if index % 4 < 2 else 1000)
        try:
            write_file(mounts[index % 2] / "work" / str(index), content)
            if read_file(mounts[1 - index % 2] / "work" / str(index)) != content:
                failures.append("wrong content")
        except OSError as error:
            failures.append(error.strerror)
        time.sleep(0.1)
    report_result(f"errors of {FILE_COUNT} saves, of which {len(failures)} failed", set(failures), set())


run_scenario(check_saves, ["london", "tokyo"])
