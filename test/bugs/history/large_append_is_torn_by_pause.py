#!/usr/bin/env python3
"""A mount is paused for 4.5 s within one large append. Another mount's append lands inside it, and no call reports that (G5, G24).

docs/posix.md says that a write above 1 MiB is atomic, or short. Here it returns its whole length, and close succeeds.
With --control, the mount is not paused.
"""
import itertools, os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from core_common import get_outcome, start_fault_runner
from history_common import MIB, PAGE_SIZE, report_result, run_reproduction

RECORD_LENGTH = 24 * MIB


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot/log") for mount in ("vancouver-1", "tokyo-1"))
    owner.parent.mkdir(), owner.touch()
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    run_sim = start_fault_runner(simulation)
    large, small = os.open(remote, os.O_WRONLY | os.O_APPEND | os.O_SYNC), os.open(owner, os.O_WRONLY | os.O_APPEND)
    with ThreadPoolExecutor(2) as pool:
        results = [pool.submit(get_outcome, os.write, large, b"A" * RECORD_LENGTH)]
        time.sleep(1)
        results.append(pool.submit(get_outcome, os.write, small, b"B" * PAGE_SIZE))
        time.sleep(0.5)
        if not is_control:
            run_sim("mount", "pause", "tokyo-1"), time.sleep(4.5), run_sim("mount", "resume", "tokyo-1")
    counts, errors = [result.result() for result in results], [get_outcome(os.close, descriptor) for descriptor in (large, small)]
    runs = [(chr(value), len(list(pages)) * PAGE_SIZE) for value, pages in itertools.groupby(owner.read_bytes()[::PAGE_SIZE])]
    print(f"results of the writes: {counts}; errors of close: {errors}; writers and lengths: {runs}")
    return report_result("contiguous ranges of the large append", sum(writer == "A" for writer, _ in runs), 1)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, rtt_ms=150)
