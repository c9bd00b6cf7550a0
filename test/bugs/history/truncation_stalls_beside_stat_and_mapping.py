#!/usr/bin/env python3
"""X1, X14: on one mount and without a fault, many truncations take 250 ms beside fstat and page faults, which wait as long.

All descriptors have O_RDWR. --control leaves fstat out.
"""
from concurrent.futures import ProcessPoolExecutor
from history_common import *

MIN_SIZE, MAX_SIZE, DURATION_SECONDS, STALL_SECONDS, MAX_STALL_COUNT = 5000, 30000, 8, 0.24, 8


def repeat_call(path, call_name, deadline):
    file, durations = OpenFile(path, os.O_RDWR), []
    call = {"ftruncate": lambda: os.ftruncate(file.descriptor, random.randrange(MIN_SIZE, MAX_SIZE)),
            "fstat": lambda: os.fstat(file.descriptor), "mmap": lambda: file.read_range("mmap", 0, MIN_SIZE)}[call_name]
    while (start := time.monotonic()) < deadline:
        call()
        durations.append(time.monotonic() - start)
        time.sleep(0.002)
    file.close_file()
    return durations


def check_promise(simulation, is_control):
    path, deadline = Path(simulation.get_mount_point("vancouver-1"), "file"), time.monotonic() + DURATION_SECONDS
    path.write_bytes(b"x" * MIN_SIZE)
    with ProcessPoolExecutor(3) as executor:
        futures = [executor.submit(repeat_call, path, call_name, deadline) for call_name in ["ftruncate", "mmap"] + ([] if is_control else ["fstat"])]
    durations = [future.result() for future in futures][0]
    stall_count = sum(duration > STALL_SECONDS for duration in durations)
    return report_result(f"the {stall_count} stalls in {len(durations)} truncations (longest {max(durations):.2f} s) are at most {MAX_STALL_COUNT}", stall_count <= MAX_STALL_COUNT, True)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=1, shard_count=2)
