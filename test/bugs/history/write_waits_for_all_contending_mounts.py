#!/usr/bin/env python3
"""With no fault, one call on a file that six mounts at three sites keep writing takes over 10 s (G28).

Each of them writes 2 MiB at a time, so it takes a turn for the write lease. One sendfile of 512 KiB into the file
reaches the mount as several writes, and each waits for all those turns. With --control, the other mounts write their own files.
With --many there are 24 mounts, so that one round of turns exceeds that time.
"""
import multiprocessing, os, sys, time
from pathlib import Path
from history_common import MIB, get_content, report_result, run_reproduction

MAX_CALL_SECONDS, LOAD_SECONDS, CALL_LENGTH = 10, 25, 512 << 10


def write_until(path, deadline, longest_seconds):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while time.monotonic() < deadline:
        start_time = time.monotonic()
        os.pwrite(descriptor, get_content(1, 2 * MIB), 0)
        longest_seconds.value = max(longest_seconds.value, time.monotonic() - start_time)
        time.sleep(0.02)
    os.close(descriptor)


def check_promise(simulation, is_control):
    directory = Path(simulation.get_mount_point("vancouver-1"), "shot")
    directory.mkdir(), (directory / "cache").write_bytes(get_content(2, 4 * MIB))
    simulation.run_roamfs("hold", directory, "--at", "vancouver").check_returncode()
    deadline, longest_seconds = time.monotonic() + LOAD_SECONDS, multiprocessing.Value("d")
    writers = [multiprocessing.Process(target=write_until, args=(f"{simulation.get_mount_point(mount)}/shot/{mount if is_control else 'cache'}", deadline, longest_seconds))
               for mount in simulation.mounts]
    for writer in writers:
        writer.start()
    source, destination = os.memfd_create("source"), os.open(f"{simulation.get_mount_point('tokyo-2')}/shot/cache", os.O_WRONLY)
    os.write(source, get_content(3, CALL_LENGTH))
    time.sleep(3)
    start_time = time.monotonic()
    byte_count = os.sendfile(destination, source, 0, CALL_LENGTH)
    duration = time.monotonic() - start_time
    os.close(destination)
    for writer in writers:
        writer.join()
    calls = {f"one sendfile of {byte_count} bytes": duration, "one pwrite": longest_seconds.value}
    return all([report_result(f"{call} took {seconds:.1f} s; at most {MAX_CALL_SECONDS} s", seconds <= MAX_CALL_SECONDS, True) for call, seconds in calls.items()])


run_reproduction(check_promise, rtt_ms=150, shard_count=2, mounts_per_site=8 if "--many" in sys.argv else 2)
