#!/usr/bin/env python3
"""In a cut, the close of a mapping that stored nothing discards the stores of another mapping, which stays open (X16, G23, G24).

No other mount uses the file. The writer keeps its descriptor after the refused fsync and repeats it after the heal, as
docs/guarantees.md tells it to. With --control, the other mapping is closed after the heal.
"""
import ctypes, mmap, os, time
from pathlib import Path
from core_common import get_outcome, start_fault_runner
from history_common import PAGE_SIZE, call_kernel, report_result, run_reproduction


def map_file(path):
    descriptor = os.open(path, os.O_RDWR)
    return descriptor, call_kernel(9, 0, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)


def close_mapping(descriptor, address):
    call_kernel(11, address, PAGE_SIZE), get_outcome(os.close, descriptor)


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot/file") for mount in ("vancouver-1", "tokyo-1"))
    owner.parent.mkdir(), owner.write_bytes(b"old".ljust(PAGE_SIZE))
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    run_sim = start_fault_runner(simulation)
    (descriptor, address), other = map_file(remote), map_file(remote)
    ctypes.memmove(address, b"new", 3)
    run_sim("partition", "vancouver", "tokyo")
    assert get_outcome(os.fsync, descriptor) == "EHOSTUNREACH"
    if not is_control:
        close_mapping(*other)
    time.sleep(3), run_sim("heal"), time.sleep(5)
    if is_control:
        close_mapping(*other)
    error = get_outcome(os.fsync, descriptor)
    close_mapping(descriptor, address)
    return report_result("error of the repeated fsync, and content", (error, owner.read_bytes()[:3]), (None, b"new"))


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
