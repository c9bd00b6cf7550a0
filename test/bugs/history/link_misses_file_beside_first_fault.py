#!/usr/bin/env python3
"""With no fault, link rarely gives ENOENT for a file that its mount maps and another one appends to (X1).

With --control, the file is not mapped.
"""
import multiprocessing, os, random, time
from pathlib import Path
from history_common import OpenFile, report_result, run_reproduction

SECONDS, FILE_COUNT = 1.5, 18


def repeat_call(kind, path, missing_count):
    file, deadline = kind == "link" or OpenFile(path, os.O_RDWR if kind == "mmap" else os.O_WRONLY | os.O_APPEND), time.monotonic() + SECONDS
    while time.monotonic() < deadline:
        if kind == "mmap":
            file.read_range("mmap", 0, 1), time.sleep(0.002)
        elif kind == "append":
            os.write(file.descriptor, b"x"), time.sleep(random.uniform(0, 0.4))
        else:
            try:
                os.link(path, f"{path}-link"), os.unlink(f"{path}-link")
            except FileNotFoundError:
                missing_count.value += 1
            time.sleep(random.uniform(0, 0.1))


def check_promise(simulation, is_control):
    callers, missing_count = [], multiprocessing.Value("q")
    for index in range(FILE_COUNT):
        writer, reader = (Path(simulation.get_mount_point(mount), f"{index}/log") for mount in ("vancouver-1", "tokyo-1"))
        writer.parent.mkdir(), writer.write_bytes(b"x")
        simulation.run_roamfs("hold", writer.parent, "--at", simulation.sites[index % 3]).check_returncode()
        callers += [("append", writer), ("link", reader)] + [("mmap", reader)] * (not is_control)
    processes = [multiprocessing.Process(target=repeat_call, args=(*caller, missing_count)) for caller in callers]
    [process.start() for process in processes], [process.join() for process in processes]
    assert all(process.exitcode == 0 for process in processes)
    return report_result("calls with ENOENT", missing_count.value, 0)


run_reproduction(check_promise, mounts_per_site=1, shard_count=2, rtt_ms=60)
