#!/usr/bin/env python3
"""A large append through an O_RDWR descriptor blocks for up to minutes beside page faults on its mount and another mount's open (G28).

No fault is injected. About one round in 100 hits the race. A page fault that waits for a minute gets SIGBUS, and sendfile EIO.
With --control, no descriptor is O_RDWR, so that page faults need no write lease.
"""
import multiprocessing, os, random, time
from pathlib import Path
from core_common import get_outcome
from history_common import OpenFile, report_result, run_reproduction

RECORD_LENGTH, DURATION, CALL_LIMIT = 8_400_000, 120, 10


def repeat_call(name, path, flags):
    time.sleep(random.random() * 0.01)
    file = OpenFile(path, flags)
    for _ in range(2 if name == "append" else 8):
        start, size = time.monotonic(), os.fstat(file.descriptor).st_size
        if name == "append":
            result = get_outcome(os.write, file.descriptor, b"a" * RECORD_LENGTH)
        else:
            result = size if name == "stat" else get_outcome(lambda: len(file.read_range(name, size - 400, 400)))
        if time.monotonic() - start > CALL_LIMIT:
            print(f"{name} returned {result} after {time.monotonic() - start:.1f} s", flush=True)
        time.sleep(random.random() * 0.02)
    file.close_file()


def check_promise(simulation, is_control):
    end, longest, round_count = time.monotonic() + DURATION, 0, 0
    while time.monotonic() < end and longest < CALL_LIMIT:
        round_count += 1
        local, remote = (Path(simulation.get_mount_point(mount), f"log-{round_count}") for mount in ("vancouver-1", "vancouver-2"))
        local.write_bytes(b"0" * 1000)
        callers = [("append", local, os.O_APPEND | (os.O_WRONLY if is_control else os.O_RDWR))]
        callers += [("mmap", local, os.O_RDONLY), ("sendfile", local, os.O_RDONLY), ("stat", remote, os.O_RDONLY)] * 2
        processes, start = [multiprocessing.Process(target=repeat_call, args=caller) for caller in callers], time.monotonic()
        for process in processes:
            process.start()
        for process in processes:
            process.join()
        longest = max(longest, time.monotonic() - start)
        local.unlink()
    print(f"the longest of {round_count} rounds took {longest:.1f} s")
    return report_result(f"a round took over {CALL_LIMIT} s", longest > CALL_LIMIT, False)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=2, shard_count=1)
