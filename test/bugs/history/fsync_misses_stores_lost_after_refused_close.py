#!/usr/bin/env python3
"""Mapped stores are discarded after a refused close, and the next fsync of the file reports them as saved (G23, X16).

docs/guarantees.md: after EHOSTUNREACH from close "the mount keeps the bytes and retries", and "a loss gives EIO to the next
fsync of the file on that mount". No other mount uses the file. With --control, pwrite replaces the store.
"""
import ctypes, mmap, os, time
from pathlib import Path
from core_common import get_outcome, start_fault_runner
from history_common import PAGE_SIZE, call_kernel, report_result, run_reproduction


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot/file") for mount in ("vancouver-1", "tokyo-1"))
    owner.parent.mkdir(), owner.write_bytes(b"old".ljust(PAGE_SIZE))
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    run_sim = start_fault_runner(simulation)
    descriptor = os.open(remote, os.O_RDWR)
    address = call_kernel(9, 0, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    os.pwrite(descriptor, b"new", 0) if is_control else ctypes.memmove(address, b"new", 3)
    run_sim("partition", "vancouver", "tokyo")
    call_kernel(11, address, PAGE_SIZE)
    assert get_outcome(os.close, descriptor) == "EHOSTUNREACH"
    time.sleep(3)
    run_sim("heal")
    time.sleep(6)
    with open(remote, "r+b", 0) as file:
        error = get_outcome(os.fsync, file.fileno())
    content = owner.read_bytes()[:3]
    print(f"error of fsync: {error}; content: {content}")
    return report_result("fsync succeeds exactly if the bytes are saved", error is None, content == b"new")


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
