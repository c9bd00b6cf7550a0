"""In a cut, a file that the mount's own site owns must stay readable and writable.

The process has a shared lock on a mapped file of the same directory, which the other site owns. --control takes no lock.
"""
import fcntl
import mmap
import os
import time

from clients_common import IS_CONTROL, PROGRAM, check_equal, get_outcome, run_check, run_command


def check_own_file(simulation):
    directory = simulation.get_mount_path("vancouver-1") / "shot"
    directory.mkdir()
    for name in ("table", "output"):
        (directory / name).write_bytes(b"old")
    print(run_command(PROGRAM, "move", directory / "table", "--to", "tokyo", "--wait").stdout)
    table, output = os.open(directory / "table", os.O_RDONLY), os.open(directory / "output", os.O_RDWR)
    mapping = mmap.mmap(table, 0, prot=mmap.PROT_READ)
    mapping[0]
    if not IS_CONTROL:
        fcntl.lockf(table, fcntl.LOCK_SH)
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(5)
    check_equal("write of the local file", get_outcome(os.pwrite, output, b"new", 0), 3)
    check_equal("fsync of the local file", get_outcome(os.fsync, output), None)
    check_equal("read of the local file", get_outcome(lambda: len(os.pread(output, 3, 0))), 3)
    simulation.run_sim("heal")


run_check(check_own_file, timeout_seconds=110)
