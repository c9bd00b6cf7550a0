#!/usr/bin/env python3
"""One large write stalls for about 5 s if its mount has a page fault on the file and another mount calls stat. Queued writers add up to over 10 s (G28).

No fault is injected. The writer has the file open with O_RDWR, and the reader on its mount has a read-only mapping.
With --control, the writer uses O_WRONLY, so that page faults need no write lease.
"""
import multiprocessing, os, random, time
from pathlib import Path
from core_common import get_outcome
from history_common import MIB, OpenFile, get_content, report_result, run_reproduction

LENGTH, READER_COUNT, CALL_LIMIT = 16 * MIB, 4, 3


def repeat_call(name, path, stop, results):
    file, longest, errors = OpenFile(path, os.O_RDONLY), 0, set()
    while not stop.wait(0.002):
        start, size = time.monotonic(), get_outcome(lambda: os.fstat(file.descriptor).st_size)
        if isinstance(size, str):
            errors.add(size)
        elif name == "page fault" and size:
            file.read_range("mmap", random.randrange(size), 1)
        longest = max(longest, time.monotonic() - start)
    results.put((name, (round(longest, 1), sorted(errors))))


def check_promise(simulation, is_control):
    local, remote = (Path(simulation.get_mount_point(mount), "file") for mount in ("vancouver-1", "vancouver-2"))
    local.write_bytes(get_content(0, LENGTH))
    stop, results, longest = multiprocessing.Event(), multiprocessing.Queue(), 0
    readers = [multiprocessing.Process(target=repeat_call, args=(*each, stop, results)) for each in [("page fault", local)] * READER_COUNT + [("remote stat", remote)]]
    for reader in readers:
        reader.start()
    time.sleep(0.5)
    descriptor = os.open(local, os.O_WRONLY if is_control else os.O_RDWR)
    try:
        for _ in range(10):
            start, count = time.monotonic(), get_outcome(os.pwrite, descriptor, get_content(1, LENGTH), 0)
            longest = max(longest, time.monotonic() - start)
            print(f"write of {LENGTH} bytes returned {count} after {time.monotonic() - start:.2f} s", flush=True)
            if longest > CALL_LIMIT:
                break
    finally:
        stop.set(), os.close(descriptor)
        print("longest call and errors:", sorted(results.get(timeout=60) for _ in readers))
    return report_result(f"a write took over {CALL_LIMIT} s", longest > CALL_LIMIT, False)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=2)
