#!/usr/bin/env python3
"""One SEEK_END on a mapped file takes over 10 s while four other mounts write, with no fault (G28).

With --control, the descriptor of SEEK_END and of the mapping is O_RDONLY.
"""
import multiprocessing, os, time
from pathlib import Path
from history_common import OpenFile, report_result, run_reproduction

SECONDS, WRITE_LENGTH = 30, 80_000


def write_repeatedly(path, flags, length, deadline):
    descriptor = os.open(path, flags)
    while time.monotonic() < deadline:
        os.pwrite(descriptor, b"a" * length, 0), time.sleep(0.05)


def measure_seeks(path, flags, deadline):
    file, durations = OpenFile(path, flags), []
    while time.monotonic() < deadline:
        file.read_range("mmap", 0, 100), time.sleep(0.1)
        start = time.monotonic()
        os.lseek(file.descriptor, 0, os.SEEK_END)
        durations.append(round(time.monotonic() - start, 1))
    return durations


def check_promise(simulation, is_control):
    paths = {mount: Path(simulation.get_mount_point(mount), "shot/log") for mount in simulation.mounts}
    paths["vancouver-1"].parent.mkdir(), paths["vancouver-1"].write_bytes(b"a" * WRITE_LENGTH)
    simulation.run_roamfs("hold", paths["vancouver-1"].parent, "--at", "vancouver").check_returncode()
    deadline, append_flags = time.monotonic() + SECONDS, os.O_WRONLY | os.O_APPEND
    writers = [("vancouver-1", append_flags, 100), ("tokyo-1", append_flags, 100), ("tokyo-2", os.O_WRONLY, WRITE_LENGTH), ("tokyo-4", os.O_WRONLY, WRITE_LENGTH)]
    with multiprocessing.Pool(6) as pool:
        writes = pool.starmap_async(write_repeatedly, [(paths[mount], flags, length, deadline) for mount, flags, length in writers], 1)
        durations = pool.starmap(measure_seeks, [(paths[mount], os.O_RDONLY if is_control else os.O_RDWR, deadline) for mount in ("vancouver-3", "tokyo-3")], 1)
        writes.get()
    print("count and slowest calls at each site:", [(len(each), sorted(each)[-4:]) for each in durations])
    return report_result("seconds of each SEEK_END that took 10 s", [duration for each in durations for duration in each if duration >= 10], [])


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=4, shard_count=2, rtt_ms=150)
