"""Stores into a mapping arrive after munmap(2) has returned, and replace another site's later save, if their file is just being recalled.

The mapping site has not changed the file before, so a series of saves in its directory recalls it. There is no fault.
With --control, msync precedes munmap.
"""
import collections
import ctypes
import mmap
import multiprocessing
import os
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check

WRITER_COUNT, DURATION_SECONDS, FILE_SIZE, MS_SYNC = 8, 20, 5000, 4
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def write_twice(writer_directory, other_directory):
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        name, content = os.urandom(8).hex(), b"1" * FILE_SIZE
        writer_path, other_path = writer_directory / name, other_directory / name
        other_path.write_bytes(bytes(FILE_SIZE))
        descriptor = os.open(writer_path, os.O_RDWR)
        address = ctypes.c_void_p(libc.mmap(None, FILE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
        os.close(descriptor)
        ctypes.memmove(address, content, FILE_SIZE)
        require_condition(not IS_CONTROL or libc.msync(address, FILE_SIZE, MS_SYNC) == 0, "msync has failed")
        require_condition(libc.munmap(address, FILE_SIZE) == 0, "munmap has failed")
        later_content = b"2" * FILE_SIZE
        with open(other_path, "r+b", buffering=0) as file:
            file.write(later_content)
            os.fsync(file.fileno())
        time.sleep(0.1)
        actual = other_path.read_bytes()
        counts["kept" if actual == later_content else "replaced by the earlier stores" if actual == content else "other bytes"] += 1
    return counts


def check_saves(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "6ms")
    paths = [[simulation.get_mount_path(site) for site in ("tokyo", "vancouver")]] * WRITER_COUNT
    with multiprocessing.Pool(WRITER_COUNT) as pool:
        counts = sum(pool.starmap(write_twice, paths), collections.Counter())
        pool.close()
        pool.join()
    kept_count = counts.pop("kept", 0)
    report_check(not counts, f"lost saves, beside {kept_count} kept ones", dict(counts), {})


run_check(check_saves)
