#!/usr/bin/env python3
"""On a single mount without a fault, a page fault blocks for as long as another process changes the file's mode every 5 ms (G28).

With --utime, that process sets the times. With --control, it calls stat.
"""
import mmap, multiprocessing, os, sys, time
from pathlib import Path
from history_common import report_result, run_reproduction

DURATION_SECONDS, INTERVAL_SECONDS, STALL_LIMIT_SECONDS = 25, 0.005, 10


def change_attributes(path, is_control, deadline):
    while time.monotonic() < deadline:
        os.stat(path) if is_control else os.utime(path) if "--utime" in sys.argv else os.chmod(path, 0o644)
        time.sleep(INTERVAL_SECONDS)


def check_promise(simulation, is_control):
    path = Path(simulation.get_mount_point("vancouver-1"), "file")
    path.write_bytes(b"a" * 100000)
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0], time.sleep(0.5)
        deadline, longest_seconds = time.monotonic() + DURATION_SECONDS, 0
        process = multiprocessing.Process(target=change_attributes, args=(path, is_control, deadline))
        process.start()
        while (start := time.monotonic()) < deadline:
            mapping[0]
            longest_seconds = max(longest_seconds, time.monotonic() - start)
            time.sleep(0.01)
        process.join()
    return report_result(f"the longest load, of {longest_seconds:.2f} s, is below {STALL_LIMIT_SECONDS} s", longest_seconds < STALL_LIMIT_SECONDS, True)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=1, shard_count=2)
