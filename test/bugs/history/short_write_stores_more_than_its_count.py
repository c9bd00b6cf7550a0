#!/usr/bin/env python3
"""A cut makes a large O_SYNC append short, and 1 MiB more than the returned count is saved. Writing the rest duplicates it (G5, G10, B6).

No call returns an error: the program continues after the returned count once the link has healed.
A refusal of that write passes if the file is a prefix of the content: the outcome of a refused write is unknown.
With --control, there is no cut.
"""
import os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from core_common import get_outcome, start_fault_runner
from history_common import MIB, report_result, run_reproduction

PART_COUNT = 24


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot/log") for mount in ("vancouver-1", "tokyo-1"))
    owner.parent.mkdir(), owner.touch()
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    run_sim, content = start_fault_runner(simulation), b"".join(bytes([index]) * MIB for index in range(PART_COUNT))
    with open(os.open(remote, os.O_WRONLY | os.O_APPEND | os.O_SYNC), "wb", 0) as file, ThreadPoolExecutor(1) as pool:
        result = pool.submit(file.write, content)
        time.sleep(1.5)
        if not is_control:
            run_sim("partition", "vancouver", "tokyo")
        count = result.result()
        run_sim("heal"), time.sleep(5)
        size = owner.stat().st_size
        assert is_control or count < len(content), "the cut has missed the write"
        rest_result = get_outcome(file.write, content[count:])
        if rest_result == "EHOSTUNREACH" and not is_control:
            return all([report_result("at most the refused part follows the counted bytes", size - count in (0, MIB), True),
                        report_result("size after the write that reports the error", owner.stat().st_size, size),
                        report_result("count of the next write", get_outcome(file.write, content[size:]), len(content) - size),
                        report_result("the file equals the content", owner.read_bytes() == content, True)])
    assert rest_result == len(content) - count
    return all([report_result("size after the first write, whose count is expected", size, count),
                report_result("index of each MiB", list(owner.read_bytes()[::MIB]), list(range(PART_COUNT)))])


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, rtt_ms=150)
