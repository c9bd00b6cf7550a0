"""A mount that is paused for 2.8 s just after it has taken a shared lock loses it, although other locks outlast 3 s of silence.

The owner does not know a delegated lock in its first 100 ms, so it lasts only for the rest of the read lease. A slow link shortens that lease.
--control holds the lock for 2 s before the pause, so that the owner knows it.
"""
import contextlib
import errno
import fcntl
import os
import signal
import threading
import time

from clients_common import IS_CONTROL, PROGRAM, Simulation, report_check, run_check, run_command
from restart_common import get_mount_row

PAUSE_SECONDS = 2.8
TRIAL_COUNT = 12


def try_exclusive_lock(descriptor: int) -> None:
    with contextlib.suppress(BlockingIOError):
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    os.close(descriptor)


def read_after_pause(holder_path: str, rival_path: str, mount_pid: int) -> str:
    descriptor, rival_descriptor = os.open(holder_path, os.O_RDONLY), os.open(rival_path, os.O_RDONLY)
    for _ in range(20):  # The reads keep the lease, under which the mount grants the lock by itself.
        os.pread(descriptor, 1, 0)
        time.sleep(0.1)
    fcntl.flock(descriptor, fcntl.LOCK_SH)
    time.sleep(2 if IS_CONTROL else 0)
    os.kill(mount_pid, signal.SIGSTOP)
    rival = threading.Thread(target=try_exclusive_lock, args=(rival_descriptor,))
    rival.start()
    time.sleep(PAUSE_SECONDS)
    os.kill(mount_pid, signal.SIGCONT)
    rival.join()
    time.sleep(1.5)
    try:
        os.pread(descriptor, 1, 0)
        os.close(descriptor)
    except OSError as error:
        return errno.errorcode[error.errno]
    return "success"


def check_short_pause(simulation: Simulation) -> None:
    owner_directory, holder_directory = (simulation.get_mount_path(site) / "shot" for site in ("vancouver", "tokyo"))
    owner_directory.mkdir()
    run_command(PROGRAM, "hold", owner_directory, "--at", "vancouver")
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "600ms")
    mount_pid = int(get_mount_row(simulation, "tokyo-1")[3])
    result = "success"
    for index in range(TRIAL_COUNT):
        (owner_directory / str(index)).write_text("texture")
        result = read_after_pause(str(holder_directory / str(index)), str(owner_directory / str(index)), mount_pid)
        if result != "success":
            break
    report_check(result == "success", f"read under the lock after a pause of {PAUSE_SECONDS} s", result, "success")


run_check(check_short_pause)
