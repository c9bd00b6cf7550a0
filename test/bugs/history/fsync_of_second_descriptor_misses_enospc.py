#!/usr/bin/env python3
"""B1, G1, X18: another mount's stat discards a write on full disks, and fsync through a second descriptor then succeeds.

--control leaves the disks with free space.
"""
from full_disk_common import *

NODES = ["vancouver-1", "vancouver-2"]


def check_second_descriptor(simulation, is_control):
    with use_small_disks(simulation, NODES):
        local_path, remote_path = (Path(simulation.get_mount_point(mount), "file") for mount in simulation.mounts)
        local_path.write_bytes(b"old")
        set_disks_full(simulation, NODES, not is_control)
        write_descriptor, sync_descriptor = os.open(local_path, os.O_RDWR), os.open(local_path, os.O_RDWR)
        os.pwrite(write_descriptor, b"new", 0), remote_path.stat()
        error, content = get_result(os.fsync, sync_descriptor), remote_path.read_bytes()
        print(f"error of fsync: {error}; content: {content}; errors of close: {[get_result(os.close, each) for each in (sync_descriptor, write_descriptor)]}")
        return report_result("fsync has confirmed a lost write", error is None and content != b"new", False)


run_reproduction(check_second_descriptor, node_counts=(3, 3), mounts_per_site=1, shard_count=2)
