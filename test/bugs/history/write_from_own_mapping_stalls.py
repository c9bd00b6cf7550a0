#!/usr/bin/env python3
"""A write above 1 MiB whose source is a mapping of the same file stalls for 2 s and is short if another mount calls stat meanwhile.

No fault is injected. With --control, the source is a mapping of another file.
"""
import mmap, multiprocessing, os, time
from pathlib import Path
from core_common import get_outcome
from history_common import MIB, call_kernel, get_content, report_result, run_reproduction

LENGTH = 8 * MIB


def poll_status(path, stop):
    while not stop.wait(0.02):
        os.stat(path)


def check_promise(simulation, is_control):
    local, remote = (Path(simulation.get_mount_point(mount), "shot") for mount in ("vancouver-1", "vancouver-2"))
    local.mkdir()
    for name in ("file", "other"):
        (local / name).write_bytes(get_content(1, LENGTH))
    stop = multiprocessing.Event()
    poller = multiprocessing.Process(target=poll_status, args=(remote / "file", stop))
    poller.start()
    counts = []
    try:
        with open(local / "file", "r+b") as file, open(local / ("other" if is_control else "file"), "rb") as source:
            for _ in range(5):
                address = call_kernel(9, 0, LENGTH, mmap.PROT_READ, mmap.MAP_SHARED, source.fileno(), 0)
                start = time.monotonic()
                counts.append(get_outcome(call_kernel, 18, file.fileno(), address, LENGTH, LENGTH))
                print(f"pwrite of {LENGTH} bytes returned {counts[-1]} after {time.monotonic() - start:.2f} s")
                call_kernel(11, address, LENGTH)
    finally:
        stop.set(), poller.join()
    return report_result("results of pwrite", counts, [LENGTH] * 5)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=2)
