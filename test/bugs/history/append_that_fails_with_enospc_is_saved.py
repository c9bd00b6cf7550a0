#!/usr/bin/env python3
"""G5, X1, X2: an O_DSYNC append that fails with ENOSPC stays in the file, so each repetition adds a copy of the record.

ftruncate, with which a program would remove a failed append, gives ENOSPC too. --control leaves the disks with free space.
"""
from full_disk_common import *

NODES = ["vancouver-1", "vancouver-2"]


def check_append(simulation, is_control):
    with use_small_disks(simulation, NODES):
        local_path, remote_path = (Path(simulation.get_mount_point(mount), "log") for mount in simulation.mounts)
        local_path.write_bytes(b"first\n")
        set_disks_full(simulation, NODES, not is_control)
        descriptor = os.open(local_path, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        if get_result(os.write, descriptor, b"second\n") == "ENOSPC":
            print("write: ENOSPC; ftruncate to the previous size:", get_result(os.ftruncate, descriptor, len(b"first\n")))
            set_disks_full(simulation, NODES, False)
            os.write(descriptor, b"second\n")
        os.close(descriptor)
        return report_result("content", remote_path.read_bytes(), b"first\nsecond\n")


run_reproduction(check_append, node_counts=(3, 3), mounts_per_site=1, shard_count=2)
