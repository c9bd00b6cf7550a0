#!/usr/bin/env python3
"""Another mount's append lands inside an append with RWF_APPEND above 1 MiB (G5; docs/posix.md: "A write above 1 MiB is [atomic]").

Four mounts append one record of 1.25 MiB each at the same time, without a fault. Each call returns the whole length.
With --control, the descriptors have O_APPEND instead.
"""
import itertools, os, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from history_common import MIB, PAGE_SIZE, report_result, run_reproduction

RECORD_LENGTH, ROUND_COUNT = MIB + MIB // 4, 12


def check_promise(simulation, is_control):
    torn_files = []
    for round_index in range(ROUND_COUNT):
        paths = [Path(simulation.get_mount_point(mount), f"log-{round_index}") for mount in simulation.mounts]
        paths[0].touch()
        barrier = threading.Barrier(len(paths))

        def append_record(index):
            record = bytes([65 + index]) * RECORD_LENGTH
            with open(os.open(paths[index], os.O_WRONLY | os.O_APPEND * is_control), "wb", 0) as file:
                for _ in range(2):
                    time.sleep(0.3), os.fstat(file.fileno())
                barrier.wait()
                assert os.pwritev(file.fileno(), [record], 0, 0 if is_control else os.RWF_APPEND) == RECORD_LENGTH

        with ThreadPoolExecutor(len(paths)) as pool:
            list(pool.map(append_record, range(len(paths))))
        runs = [(chr(value), len(list(pages)) * PAGE_SIZE) for value, pages in itertools.groupby(paths[0].read_bytes()[::PAGE_SIZE])]
        if [length for _, length in runs] != [RECORD_LENGTH] * len(paths):
            print("writers and lengths:", runs)
            torn_files.append(round_index)
    return report_result(f"files with a torn record, of {ROUND_COUNT}", len(torn_files), 0)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=2)
