#!/usr/bin/env python3
"""X1: linkat of a descriptor gives ENOENT after the kernel has subtracted an unlink from the link count that a later fstat has stored.

A busy process delays the unlinking thread after its reply. With --control, no process calls fstat.
"""
import multiprocessing, os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from history_common import report_result, run_reproduction

DURATION_SECONDS, SHARED_CPUS = 4, {max(os.sched_getaffinity(0))}


def occupy_cpu():
    os.sched_setaffinity(0, SHARED_CPUS)
    while True:
        pass


def repeat_fstat(descriptor):
    while True:
        os.fstat(descriptor), time.sleep(0.0003)


def find_link_error(descriptor, link_path):
    os.sched_setaffinity(0, SHARED_CPUS), os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        try:
            os.link(f"/proc/self/fd/{descriptor}", link_path, src_dir_fd=descriptor)  # src_dir_fd selects linkat with AT_SYMLINK_FOLLOW.
        except FileNotFoundError:
            return "ENOENT"
        link_path.unlink()


def check_promise(simulation, is_control):
    path = Path(simulation.get_mount_point("vancouver-1"), "directory/first")
    path.parent.mkdir(), path.write_bytes(b"x")
    path.chmod(0o4644)  # For other modes, fs.protected_hardlinks makes linkat fetch the attributes again.
    descriptor = os.open(path, os.O_PATH)
    processes = [multiprocessing.Process(target=occupy_cpu)] + [multiprocessing.Process(target=repeat_fstat, args=(descriptor,))] * (not is_control)
    [process.start() for process in processes]
    try:
        with ThreadPoolExecutor(1) as executor:
            return report_result("error of linkat", executor.submit(find_link_error, descriptor, path.with_name("second")).result(), None)
    finally:
        [(process.kill(), process.join()) for process in processes], os.close(descriptor)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=1, shard_count=2)
