#!/usr/bin/env python3
"""Two sites append in turns, under a lock or after a pause. The position after each append must be the file's size.

With --control, one mount makes all appends.
"""
import fcntl, os, time
from pathlib import Path
from history_common import report_result, run_reproduction

TURN_COUNT, APPENDS_PER_TURN, PAUSE_SECONDS = 6, 3, 1.5
DESCRIPTOR_FLAGS = {"a": os.O_WRONLY | os.O_APPEND, "a+": os.O_RDWR | os.O_APPEND, "RWF_APPEND": os.O_RDWR}
LOCK_FUNCTIONS = {"flock": fcntl.flock, "lockf": fcntl.lockf, "pause": lambda _, operation: time.sleep(PAUSE_SECONDS * (operation == fcntl.LOCK_EX))}


def count_wrong_positions(paths, flags, change_lock):
    paths[0].write_bytes(b"")
    descriptors, size, wrong_count = [os.open(path, flags) for path in paths], 0, 0
    for turn in range(TURN_COUNT):
        descriptor = descriptors[turn % 2]
        change_lock(descriptor, fcntl.LOCK_EX)
        if turn == TURN_COUNT - 2:
            os.ftruncate(descriptor, size := 10)
        for _ in range(APPENDS_PER_TURN):
            size += os.pwritev(descriptor, [b"x" * 100], -1, os.RWF_APPEND)
            wrong_count += os.lseek(descriptor, 0, os.SEEK_CUR) != size
        change_lock(descriptor, fcntl.LOCK_UN)
    for descriptor in descriptors:
        os.close(descriptor)
    return wrong_count


def check_positions(simulation, is_control):
    wrong_counts = {}
    for mode, flags in DESCRIPTOR_FLAGS.items():
        for lock_name, change_lock in LOCK_FUNCTIONS.items():
            if lock_name == "pause" and not flags & os.O_APPEND:
                continue  # Nothing tells the mount that such a descriptor appends.
            name = f"{mode} {lock_name}"
            paths = [Path(simulation.get_mount_point(mount), name) for mount in ("vancouver-1", "vancouver-1" if is_control else "tokyo-1")]
            wrong_counts[name] = count_wrong_positions(paths, flags, change_lock)
    return report_result("wrong positions", {name: count for name, count in wrong_counts.items() if count}, {})


run_reproduction(check_positions, node_counts=(3, 3), mounts_per_site=1, shard_count=2, rtt_ms=60)
