"""The fcntl lock of a dead mount refuses all SMB reads and writes of the file, and F_GETLK reports it, without a time limit.

With `strict locking = yes`, smbd precedes each read and write with F_GETLK. The owner fences a dead holder only for
F_SETLK and F_SETLKW. Needs smbd, smbclient and samba-vfs-modules. --long waits 11 minutes instead of 30 s.

With --control the mount stays alive, and only the process that has the lock is killed.
"""
import fcntl
import os
import struct
import subprocess
import sys
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import SmbSession, start_samba_server

WAIT_SECONDS = 660 if "--long" in sys.argv else 30
HOLDER_SOURCE = "import fcntl, sys; file = open(sys.argv[1], 'r+'); fcntl.lockf(file, fcntl.LOCK_EX); print(flush=True); input()"


def is_locked(path):
    with open(path, "r+") as file:
        result = fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
    return struct.unpack_from("h", result)[0] != fcntl.F_UNLCK


def check_share(simulation):
    path = simulation.get_mount_path("vancouver") / "scene"
    path.write_text("content")
    session = SmbSession(start_samba_server(simulation, "vancouver"))
    holder = subprocess.Popen([sys.executable, "-c", HOLDER_SOURCE, simulation.get_mount_path("tokyo") / "scene"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    simulation.cleanup.callback(holder.kill)
    require_condition(holder.stdout.readline() and is_locked(path), "the holder has no lock")
    if not IS_CONTROL:
        simulation.run_sim("mount", "kill", "tokyo-1")
    holder.kill()
    holder.wait()
    if not IS_CONTROL:
        simulation.run_sim("mount", "start", "tokyo-1")
    start, handle = time.monotonic(), session.open_file("scene")
    while (status := session.read_range(handle, 0, 7)[0]) != "SUCCESS" and time.monotonic() - start < WAIT_SECONDS:
        time.sleep(1)
    report_check(status == "SUCCESS", f"SMB read {time.monotonic() - start:.0f} s after the holder's death", status, "SUCCESS")
    status = session.write_range(handle, 0, b"C")
    report_check(status == "SUCCESS", "SMB write", status, "SUCCESS")
    has_lock = is_locked(path)
    report_check(not has_lock, "F_GETLK reports a lock", has_lock, False)


run_check(check_share)
