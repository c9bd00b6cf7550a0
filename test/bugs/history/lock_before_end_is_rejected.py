#!/usr/bin/env python3
"""A lock of the last bytes (SEEK_END, negative start) on an append-only descriptor gives EINVAL after another mount's append.

With --control, the descriptor is O_RDWR with O_APPEND.
"""
import fcntl, os, time
from pathlib import Path
from core_common import get_outcome
from history_common import report_result, run_reproduction


def check_promise(simulation, is_control):
    local, remote = (Path(simulation.get_mount_point(mount), "log") for mount in ("vancouver-1", "vancouver-2"))
    remote.touch()
    with open(local, "a+b" if is_control else "ab", 0) as file:
        time.sleep(1)
        with open(remote, "ab") as other:
            other.write(b"x" * 100)
        outcome = get_outcome(fcntl.lockf, file, fcntl.LOCK_EX, 10, -10, os.SEEK_END)
    return report_result("error of the lock of the last 10 of 100 bytes", outcome, None)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=2)
