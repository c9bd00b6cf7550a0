#!/usr/bin/env python3
"""X1, X2: after an io_uring append with O_DSYNC has failed with ENOSPC, later ones give EOPNOTSUPP.

--control leaves the disks with free space.
"""
from full_disk_common import *

NODES = ["vancouver-1", "vancouver-2"]


def check_appends(simulation, is_control):
    with use_small_disks(simulation, NODES):
        path = Path(simulation.get_mount_point("vancouver-1"), "log")
        path.write_bytes(b"first\n")
        file = OpenFile(path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        set_disks_full(simulation, NODES, not is_control)
        results = [(get_result(file.write_range, "io_uring", 0, b"record\n"), time.sleep(0.2))[0] for _ in range(5)]
        get_result(file.close_file)
        return report_result("results of the appends", results, [7 if is_control else "ENOSPC"] * 5)


run_reproduction(check_appends, node_counts=(3, 3), mounts_per_site=1, shard_count=2)
