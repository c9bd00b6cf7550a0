#!/usr/bin/env python3
"""A page fault within the size that fstat has returned gets SIGBUS while other mounts append to the file and change its mode (G15, B3).

No fault is injected, and the file only grows. The readers have it open with O_RDWR. With --control they use O_RDONLY,
so that page faults need no write lease. The kernel accesses the mapping, so SIGBUS appears as a short read.
"""
import multiprocessing, os, random, time
from pathlib import Path
from history_common import OpenFile, report_result, run_reproduction

DURATION, LENGTH = 70, 100


def repeat_call(path, flags, end, failure_count, read_count):
    file = OpenFile(path, flags)
    while time.monotonic() < end:
        if flags & os.O_APPEND:
            os.write(file.descriptor, b"a" * LENGTH), time.sleep(random.random() * 0.1)
            continue
        if flags == os.O_WRONLY:
            os.chmod(path, 0o600 | random.randrange(64)), time.sleep(0.1)
            continue
        content = file.read_range("mmap", os.fstat(file.descriptor).st_size - LENGTH, LENGTH)
        with failure_count.get_lock():
            failure_count.value += len(content) < LENGTH
            read_count.value += 1
        time.sleep(random.random() * 0.02)


def check_promise(simulation, is_control):
    paths = [Path(simulation.get_mount_point(mount), "log") for mount in simulation.mounts]
    paths[0].write_bytes(b"0" * 1000)
    callers = [(path, os.O_RDONLY if is_control else os.O_RDWR) for path in [paths[0]] * 3 + [paths[1]]]
    callers += [(path, os.O_WRONLY | os.O_APPEND) for path in paths[1:]] + [(paths[2], os.O_WRONLY)]
    end, failure_count, read_count = time.monotonic() + DURATION, multiprocessing.Value("i"), multiprocessing.Value("i")
    processes = [multiprocessing.Process(target=repeat_call, args=(*caller, end, failure_count, read_count)) for caller in callers]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    print(*[line for log in simulation.directory.glob("sim/logs/**/*.log") for line in log.read_text().splitlines() if "SIGBUS" in line][:1])
    return report_result(f"page faults with SIGBUS in {read_count.value} reads", failure_count.value, 0)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=3, shard_count=1)
