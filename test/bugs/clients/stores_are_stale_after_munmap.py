"""After munmap(2), another mount reads the bytes from before the stores, although no other mount changes the file.

Each round writes a file as a linker does: ftruncate, mmap, close, stores and munmap. Another site then reads it. There is no fault.
With --control, msync precedes munmap.
"""
import collections
import ctypes
import mmap
import multiprocessing
import os
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check

WRITER_COUNT, DURATION_SECONDS, FILE_SIZE, MS_SYNC = 8, 25, 5000, 4
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p


def write_and_read(writer_path, reader_path):
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        content = os.urandom(FILE_SIZE)
        descriptor = os.open(writer_path, os.O_RDWR | os.O_CREAT | os.O_TRUNC)
        os.ftruncate(descriptor, FILE_SIZE)
        address = ctypes.c_void_p(libc.mmap(None, FILE_SIZE, mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED, descriptor, ctypes.c_long(0)))
        os.close(descriptor)
        ctypes.memmove(address, content, FILE_SIZE)
        require_condition(not IS_CONTROL or libc.msync(address, FILE_SIZE, MS_SYNC) == 0, "msync has failed")
        require_condition(libc.munmap(address, FILE_SIZE) == 0, "munmap has failed")
        actual = reader_path.read_bytes()
        counts["current" if actual == content else "zeros" if actual == bytes(FILE_SIZE) else "other bytes"] += 1
        if actual != content:
            time.sleep(1)
            counts.update([] if reader_path.read_bytes() == content else ["still wrong after 1 s"])
    return counts


def check_reads(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "6ms")
    paths = [[simulation.get_mount_path(site) / str(index) for site in ("tokyo", "vancouver")] for index in range(WRITER_COUNT)]
    with multiprocessing.Pool(WRITER_COUNT) as pool:
        counts = sum(pool.starmap(write_and_read, paths), collections.Counter())
        pool.close()
        pool.join()
    current_count = counts.pop("current", 0)
    report_check(not counts, f"wrong reads after munmap, beside {current_count} current ones", dict(counts), {})


run_check(check_reads)
