"""Reads of an unrelated file must not cost more because another directory has 2,000 mapped and locked files open on the mount.

It compares the CPU time of the mount for each read. --control maps the files without locking them.
"""
import fcntl
import mmap
import os
import resource
from pathlib import Path

from clients_common import IS_CONTROL, report_check, run_check

FILE_COUNT, READ_COUNT = 2000, 4000


def check_cost(simulation):
    def get_cpu_seconds():
        return sum(map(int, Path(f"/proc/{mount.process_ids[-1]}/stat").read_text().rsplit(")", 1)[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def measure_read_microseconds():
        start = get_cpu_seconds()
        for _ in range(READ_COUNT):
            os.pread(unrelated, 10, 0)
        return round((get_cpu_seconds() - start) / READ_COUNT * 1e6)

    resource.setrlimit(resource.RLIMIT_NOFILE, (10000, 10000))
    mount, mappings = simulation.start_mount("vancouver-1", "studio"), []
    (mount.path / "indexes").mkdir()
    unrelated = os.open(mount.path / "unrelated", os.O_RDWR | os.O_CREAT)
    os.write(unrelated, bytes(4096))
    os.fsync(unrelated)
    for index in range(FILE_COUNT):
        (mount.path / f"indexes/{index}").write_bytes(b"x")
    before = measure_read_microseconds()
    for index in range(FILE_COUNT):
        descriptor = os.open(mount.path / f"indexes/{index}", os.O_RDONLY)
        mappings.append(mmap.mmap(descriptor, 1, prot=mmap.PROT_READ))
        mappings[-1][0]
        if not IS_CONTROL:
            fcntl.lockf(descriptor, fcntl.LOCK_SH)
    after = min(measure_read_microseconds() for _ in range(2))
    report_check(after < 4 * max(before, 15), "microseconds of the mount's CPU time for each read", after, f"about {before}")


run_check(check_cost, sites=("vancouver",), timeout_seconds=110)
