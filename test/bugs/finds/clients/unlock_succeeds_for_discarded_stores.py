"""The release of an exclusive lock must save the stores that were made under it, or fail (docs/posix.md, "Locks" and "Stores").

Another process of the mount has lost its lock in a pause, and has not closed the file yet. The tested process opens the file after
the pause. With --control, the other process has exited by then.
"""
import fcntl
import mmap
import os
import signal
import subprocess
import sys
import time

from clients_common import IS_CONTROL, get_outcome, report_check, run_check

HOLDER_SOURCE = "import fcntl, sys; file = open(sys.argv[1], 'r+b'); fcntl.lockf(file, fcntl.LOCK_EX); print(flush=True); input()"


def check_unlock(simulation):
    path, mount = simulation.get_mount_path("vancouver-1") / "counter", simulation.start_mount("tokyo-1", "studio")
    path.write_bytes(b"0" * 4096)
    holder = simulation.start_child([sys.executable, "-c", HOLDER_SOURCE, mount.path / "counter"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    holder.stdout.readline()
    mount.send_signal(signal.SIGSTOP)
    with open(path, "r+b") as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
    mount.send_signal(signal.SIGCONT)
    time.sleep(2)
    if IS_CONTROL:
        holder.kill()
        holder.wait()
        time.sleep(0.5)
    descriptor = os.open(mount.path / "counter", os.O_RDWR)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    with mmap.mmap(descriptor, 4096) as mapping:
        mapping[:1] = b"1"
        result = get_outcome(fcntl.lockf, descriptor, fcntl.LOCK_UN)
        content = path.read_bytes()[:1]
        report_check(result is not None or content == b"1", "error of the unlock, and content at another site", (result, content), "an error or b'1'")
        print("msync:", get_outcome(mapping.flush))


run_check(check_unlock, timeout_seconds=115)
