#!/usr/bin/env python3
"""With no fault, a mapping shows zeros for bytes that another mount has appended, while its own mount makes hard links to the file (X12, B3).

vancouver appends. tokyo reads the last acknowledged byte through a mapping, and another process there links and unlinks the file.
With --control, that process calls stat instead.
"""
import multiprocessing, os, random, time
from pathlib import Path
from history_common import OpenFile, report_result, run_reproduction

SECONDS, FILE_COUNT, RECORD = 30, 4, b"x" * 23


def append_records(path, size, deadline):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while time.monotonic() < deadline:
        size.value += os.write(descriptor, RECORD)
        time.sleep(random.uniform(0, 0.4))


def link_file(path, is_control, deadline):
    while time.monotonic() < deadline:
        os.stat(path) if is_control else (os.link(path, f"{path}-link"), os.unlink(f"{path}-link"))
        time.sleep(random.uniform(0, 0.1))


def read_mapping(path, size, stale_count, deadline):
    file, stale_sizes = OpenFile(path, os.O_RDWR), set()
    while time.monotonic() < deadline:
        acknowledged = size.value
        if (content := file.read_range("mmap", acknowledged - 1, 1)) != b"x" and acknowledged not in stale_sizes:
            stale_sizes.add(acknowledged)
            stale_count.value += 1
            print(f"{path.name}: the mapping has {content} at offset {acknowledged - 1}", flush=True)
        time.sleep(0.002)


def check_promise(simulation, is_control):
    processes, stale_count, deadline = [], multiprocessing.Value("q"), time.monotonic() + SECONDS
    for index in range(FILE_COUNT):
        writer, reader = (Path(simulation.get_mount_point(mount), f"{index}/log") for mount in ("vancouver-1", "tokyo-1"))
        writer.parent.mkdir(), writer.write_bytes(RECORD)
        simulation.run_roamfs("hold", writer.parent, "--at", simulation.sites[index % 3]).check_returncode()
        size = multiprocessing.Value("q", len(RECORD))
        for target, arguments in ((append_records, (writer, size)), (link_file, (reader, is_control)), (read_mapping, (reader, size, stale_count))):
            processes.append(multiprocessing.Process(target=target, args=(*arguments, deadline)))
    [process.start() for process in processes], [process.join() for process in processes]
    assert all(process.exitcode == 0 for process in processes)
    return report_result("acknowledged appends that the mapping lacked", stale_count.value, 0)


run_reproduction(check_promise, mounts_per_site=1, shard_count=2, rtt_ms=60)
