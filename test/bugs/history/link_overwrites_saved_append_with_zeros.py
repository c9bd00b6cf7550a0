#!/usr/bin/env python3
"""With no fault, a hard link beside another mount's append makes the mount write zeros over those saved bytes (B1, B13, X15).

vancouver appends with O_SYNC. tokyo stores into the last acknowledged byte and calls fsync, and another process there links and unlinks the file.
With --control, that process calls stat instead, and with --chown it changes the file's group.
"""
import ctypes, multiprocessing, os, random, sys, time
from pathlib import Path
from history_common import OpenFile, report_result, run_reproduction

SECONDS, FILE_COUNT, RECORD = 30, 4, b"x" * 23


def append_records(path, size, deadline):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_SYNC)
    while time.monotonic() < deadline:
        size.value += os.write(descriptor, RECORD)
        time.sleep(random.uniform(0, 0.4))


def change_file(path, is_control, deadline):
    while time.monotonic() < deadline:
        if is_control:
            os.stat(path)
        elif "--chown" in sys.argv:
            os.chown(path, -1, random.randrange(3))
        else:
            os.link(path, f"{path}-link"), os.unlink(f"{path}-link")
        time.sleep(random.uniform(0, 0.1))


def store_bytes(path, size, saved_offsets, deadline):
    file, previous = OpenFile(path, os.O_RDWR), 0
    while time.monotonic() < deadline:
        if (acknowledged := size.value) > previous:
            previous = acknowledged
            ctypes.memmove(file.get_address() + acknowledged - 1, b"S", 1)
            time.sleep(random.uniform(0, 0.2))
            os.fsync(file.descriptor)
            saved_offsets.append(acknowledged - 1)
        time.sleep(0.002)


def check_promise(simulation, is_control):
    processes, files, manager, deadline = [], [], multiprocessing.Manager(), time.monotonic() + SECONDS
    for index in range(FILE_COUNT):
        writer, reader = (Path(simulation.get_mount_point(mount), f"{index}/log") for mount in ("vancouver-1", "tokyo-1"))
        writer.parent.mkdir(), writer.write_bytes(RECORD)
        simulation.run_roamfs("hold", writer.parent, "--at", simulation.sites[index % 3]).check_returncode()
        size, saved_offsets = multiprocessing.Value("q", len(RECORD)), manager.list()
        files.append((writer, saved_offsets))
        for target, arguments in ((append_records, (writer, size)), (change_file, (reader, is_control)), (store_bytes, (reader, size, saved_offsets))):
            processes.append(multiprocessing.Process(target=target, args=(*arguments, deadline)))
    [process.start() for process in processes], [process.join() for process in processes]
    contents = [(path.read_bytes(), list(offsets)) for path, offsets in files]
    print("saved stores:", sum(len(offsets) for _, offsets in contents))
    return all([report_result("saved stores that the files lack", sum(content[offset] != ord("S") for content, offsets in contents for offset in offsets), 0),
                report_result("appended bytes that have become zeros", sum(content.count(0) for content, _ in contents), 0),
                report_result("exit codes other than 0", [process.exitcode for process in processes if process.exitcode], [])])


run_reproduction(check_promise, mounts_per_site=1, shard_count=2, rtt_ms=60)
