#!/usr/bin/env python3
"""A cut makes a large O_SYNC append short, and 1 MiB more than its count is saved. fsync and close succeed after the heal (G5, G10, G23).

The program opens the file again and appends the rest, which duplicates that part. No call has returned an error.
With --control, there is no cut.
"""
import os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from core_common import get_outcome, start_fault_runner
from history_common import MIB, report_result, run_reproduction

PART_COUNT, FLAGS = 24, os.O_WRONLY | os.O_APPEND | os.O_SYNC


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot/log") for mount in ("vancouver-1", "tokyo-1"))
    owner.parent.mkdir(), owner.touch()
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    run_sim, content = start_fault_runner(simulation), b"".join(bytes([index]) * MIB for index in range(PART_COUNT))
    descriptor = os.open(remote, FLAGS)
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(os.write, descriptor, content)
        time.sleep(1.5)
        if not is_control:
            run_sim("partition", "vancouver", "tokyo")
        count = result.result()
    run_sim("heal"), time.sleep(5)
    errors = [get_outcome(os.fsync, descriptor), get_outcome(os.close, descriptor)]
    print(f"count {count}, size {owner.stat().st_size}, errors of fsync and close {errors}")
    if any(errors):
        return not is_control
    with open(os.open(remote, FLAGS), "wb", 0) as file:
        assert file.write(content[count:]) == len(content) - count
    return report_result("index of each MiB", list(owner.read_bytes()[::MIB]), list(range(PART_COUNT)))


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, rtt_ms=150)
