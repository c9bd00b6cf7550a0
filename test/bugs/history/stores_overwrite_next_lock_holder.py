#!/usr/bin/env python3
"""Stores made under a lock overwrite the save of the lock's next holder, if the unlock was refused in a cut (B13, X6, X8, X15).

tokyo locks the file, stores into a mapping, and calls fsync and unlock, which a cut refuses. vancouver gets the lock, reads, writes
and saves. After the heal, tokyo's mount applies the old stores without the lock. With --control, tokyo does not call unlock.
--fcntl uses fcntl locks, and --pwrite a write instead of the store. With --read, vancouver only reads.
"""
import ctypes, fcntl, mmap, os, sys, time
from pathlib import Path
from core_common import get_outcome, start_fault_runner
from history_common import PAGE_SIZE, call_kernel, report_result, run_reproduction

set_lock = fcntl.lockf if "--fcntl" in sys.argv else fcntl.flock


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot/file") for mount in ("vancouver-1", "tokyo-1"))
    owner.parent.mkdir(), owner.write_bytes(b"initial ".ljust(PAGE_SIZE))
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    run_sim = start_fault_runner(simulation)
    descriptor = os.open(remote, os.O_RDWR)
    address = call_kernel(9, 0, PAGE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, 0)
    try:
        set_lock(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"holder 1", 0) if "--pwrite" in sys.argv else ctypes.memmove(address, b"holder 1", 8)
        run_sim("partition", "vancouver", "tokyo")
        assert get_outcome(os.fsync, descriptor) == "EHOSTUNREACH"
        if not is_control:
            print("error of tokyo's unlock:", get_outcome(set_lock, descriptor, fcntl.LOCK_UN))
        with open(owner, "r+b", 0) as file:
            set_lock(file, fcntl.LOCK_EX)
            print("vancouver reads under the lock:", file.read(8))
            if "--read" not in sys.argv:
                os.pwrite(file.fileno(), b"holder 2", 0), os.fsync(file.fileno())
            run_sim("heal"), time.sleep(6)
            content = os.pread(file.fileno(), 8, 0)
        print("error of tokyo's next fsync:", get_outcome(os.fsync, descriptor))
    finally:
        call_kernel(11, address, PAGE_SIZE), get_outcome(os.close, descriptor)
    return report_result("vancouver's saved bytes, while it still holds the lock", content, b"initial " if "--read" in sys.argv else b"holder 2")


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
