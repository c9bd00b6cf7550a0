#!/usr/bin/env python3
"""Two sites map a file, extend it and append to it in turns, under a lock. The position after each append must be the file's size.

With --control, one mount makes all calls.
"""
import fcntl, mmap, os
from pathlib import Path
from history_common import report_result, run_reproduction

TURN_COUNT = 12


def check_positions(simulation, is_control):
    paths = [Path(simulation.get_mount_point(mount), "log") for mount in ("vancouver-1", "vancouver-1" if is_control else "tokyo-1")]
    paths[0].write_bytes(b"x")
    descriptors, size, wrong_count = [os.open(path, os.O_RDWR | os.O_APPEND) for path in paths], 1, 0
    for turn in range(TURN_COUNT):
        descriptor = descriptors[turn % 2]
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        with mmap.mmap(descriptor, 1) as mapping:
            mapping[0] = turn
        os.posix_fallocate(descriptor, 0, size := size + 10)
        size += os.write(descriptor, b"x" * 50)
        wrong_count += os.lseek(descriptor, 0, os.SEEK_CUR) != size
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    for descriptor in descriptors:
        os.close(descriptor)
    return report_result("wrong positions after fallocate", wrong_count, 0)


run_reproduction(check_positions, node_counts=(3, 3), mounts_per_site=1, shard_count=2, rtt_ms=20)
