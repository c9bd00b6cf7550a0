#!/usr/bin/env python3
"""With no fault, splice returns the old content after another mount has read the result of this mount's truncation.

The reply to the truncation is still crossing the link. With --control, the truncation returns first.
"""
import os, threading, time
from pathlib import Path
from history_common import OpenFile, report_result, run_reproduction

OLD_SIZE = 8192


def check_truncation(simulation, is_control, new_size, use_open):
    name = f"{new_size}-{use_open}"
    owner_path, remote_path = (Path(simulation.get_mount_point(mount), name, "file") for mount in ("vancouver-1", "tokyo-1"))
    owner_path.parent.mkdir(), owner_path.write_bytes(b"a" * OLD_SIZE)
    simulation.run_roamfs("hold", owner_path.parent, "--at", "vancouver").check_returncode()
    observer, reader, writer = OpenFile(owner_path, os.O_RDONLY), OpenFile(remote_path, os.O_RDONLY), OpenFile(remote_path, os.O_WRONLY)
    assert len(reader.read_range("splice", 0, 4 * OLD_SIZE)) == OLD_SIZE
    truncation = threading.Thread(target=(lambda: remote_path.write_bytes(b"")) if use_open else (lambda: os.ftruncate(writer.descriptor, new_size)))
    truncation.start()
    while len(observer.read_range("pread", 0, 4 * OLD_SIZE)) != new_size:
        time.sleep(0.001)
    if is_control:
        truncation.join()
    length = len(reader.read_range("splice", 0, 4 * OLD_SIZE))
    truncation.join()
    observer.close_file(), reader.close_file(), writer.close_file()
    return length


def check_splice(simulation, is_control):
    cases = [(4096, False), (16384, False), (0, True)]
    return report_result("lengths that splice returns", [check_truncation(simulation, is_control, *case) for case in cases], [size for size, _ in cases])


run_reproduction(check_splice, node_counts=(3, 3), mounts_per_site=1, shard_count=2, rtt_ms=200)
