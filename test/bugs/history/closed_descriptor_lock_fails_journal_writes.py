#!/usr/bin/env python3
"""X6, X8: a lost open file description lock on SQLite's range fails the process's writes of the journal after its descriptor is closed.

The process has opened the database again and has a valid lock. --control unlocks before the close. --no-fault leaves the loss out.
"""
import contextlib, multiprocessing, sys
from history_common import *


def set_lock(descriptor, lock_type, command=fcntl.F_OFD_SETLK):
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, 0, (1 << 30) + 2, 510, 0))


def check_journal(simulation, is_control):
    own_path, other_path = (Path(simulation.get_mount_point(mount), "shots.db") for mount in simulation.mounts)
    own_path.write_bytes(bytes(4096))
    first, other = os.open(own_path, os.O_RDWR), os.open(other_path, os.O_RDWR)
    set_lock(first, fcntl.F_RDLCK)
    if "--no-fault" not in sys.argv:
        fault_pool.apply(simulation.run_sim, ("mount", "pause", "vancouver-1"))
        set_lock(other, fcntl.F_WRLCK, fcntl.F_OFD_SETLKW)
        fault_pool.apply(simulation.run_sim, ("mount", "resume", "vancouver-1"))
    os.close(other), time.sleep(2)
    second = os.open(own_path, os.O_RDWR)
    if is_control:
        with contextlib.suppress(OSError):
            set_lock(first, fcntl.F_UNLCK)
    with contextlib.suppress(OSError):
        os.close(first)
    errors, journal_path = [], Path(f"{own_path}-journal")
    for _ in range(3):
        time.sleep(1), set_lock(second, fcntl.F_RDLCK), set_lock(second, fcntl.F_WRLCK)
        for name, call in (("write", lambda: journal_path.write_bytes(b"page")), ("unlink", journal_path.unlink)):
            try:
                call()
            except OSError as error:
                errors.append(f"{name}: {errno.errorcode[error.errno]}")
        set_lock(second, fcntl.F_UNLCK)
    os.close(second)
    return report_result("errors under a new lock", errors, [])


fault_pool = multiprocessing.Pool(1)  # A later child would close inherited descriptors of the paused mount.
run_reproduction(check_journal, node_counts=(3,), mounts_per_site=2, shard_count=2)
