"""An unlock that gets a signal behind another process's lock request fails with EINTR, and the lock stays held.

The signal is one SIGALRM, with a handler that lacks SA_RESTART, as in Perl and Python. The other process locks
nothing that conflicts. There is no fault. --control leaves the other process out.
"""
import ctypes
import errno
import fcntl
import os
import signal
import struct
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check

libc = ctypes.CDLL(None, use_errno=True)


def call_flock(descriptor, is_locking, is_blocking=True):
    return libc.flock(descriptor, (fcntl.LOCK_EX if is_locking else fcntl.LOCK_UN) | (0 if is_blocking else fcntl.LOCK_NB))


def call_fcntl(descriptor, is_locking, is_blocking=True):
    lock = struct.pack("hhqqi4x", fcntl.F_WRLCK if is_locking else fcntl.F_UNLCK, os.SEEK_SET, 0, 1, 0)
    return libc.fcntl(descriptor, fcntl.F_SETLKW if is_blocking else fcntl.F_SETLK, lock)


def format_result(result):
    return "success" if result == 0 else errno.errorcode[ctypes.get_errno()]


def check_unlocks(simulation):
    signal.signal(signal.SIGALRM, lambda *_: None)
    for name, set_lock in ("flock", call_flock), ("fcntl", call_fcntl):
        (owner_path := simulation.get_mount_path("vancouver") / name).touch()
        with open(simulation.get_mount_path("tokyo") / name, "r+") as file, open(owner_path, "r+") as owner_file:
            require_condition(set_lock(file.fileno(), True) == 0, "the first lock failed")
            if (child := os.fork()) == 0:
                if not IS_CONTROL:
                    fcntl.lockf(file, fcntl.LOCK_EX, 1, 100)
                os._exit(0)
            time.sleep(0.02)
            signal.setitimer(signal.ITIMER_REAL, 0.02)
            result = format_result(set_lock(file.fileno(), False))
            report_check(result == "success", f"{name} unlock at tokyo", result, "success")
            os.waitpid(child, 0)
            time.sleep(5)
            result = format_result(set_lock(owner_file.fileno(), True, False))
            report_check(result == "success", f"{name} lock at vancouver 5 s later", result, "success")


run_check(check_unlocks)
