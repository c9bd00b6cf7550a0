#!/usr/bin/env python3
"""X8, G24: fsync and close succeed after a lost lock, unless a read, write, open or lock request has discovered the loss.

The calls begin 6 s after the holder's mount has resumed. --control leaves the pause out, so the lock stays and each call must succeed.
With --second-descriptor, the lock is an fcntl lock, a failed read has discovered its loss, and the calls use the process's other descriptor.
With --cut, the holder's site is cut off instead, and still is during the close.
"""
import sys
from core_common import *
from history_common import *

USES_SECOND_DESCRIPTOR = "--second-descriptor" in sys.argv
LOCKS = {"flock": lambda descriptor: fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
         "fcntl": lambda descriptor: fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB),
         "ofd": lambda descriptor: fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)) and None}
CALLS = {"fsync": os.fsync, "close": os.close, "unlock": lambda descriptor: fcntl.lockf(descriptor, fcntl.LOCK_UN),
         "fallocate": lambda descriptor: os.posix_fallocate(descriptor, 0, 12)}
CASES = [("fcntl", call) for call in CALLS] if USES_SECOND_DESCRIPTOR else [(lock, call) for lock in LOCKS for call in ("fsync", "close")]
IS_CUT = "--cut" in sys.argv
if IS_CUT:
    CASES = [("flock", "close")]


def check_lost_locks(simulation, is_control):
    run_sim = start_fault_runner(simulation)
    vancouver, tokyo = (Path(simulation.get_mount_point(mount)) for mount in ("vancouver-1", "tokyo-1"))
    descriptors, results = {}, []
    for lock, call in CASES:
        (vancouver / f"{lock}-{call}").write_bytes(b"first")
        descriptors[lock, call] = [os.open(tokyo / f"{lock}-{call}", os.O_RDWR) for _ in range(1 + USES_SECOND_DESCRIPTOR)]
        LOCKS[lock](descriptors[lock, call][0])
    if not is_control:
        run_sim(*(("partition", "vancouver", "tokyo") if IS_CUT else ("mount", "pause", "tokyo-1")))
        time.sleep(5 if IS_CUT else 0)
    for lock, call in CASES:
        with open(vancouver / f"{lock}-{call}", "r+b") as file:
            outcome = get_outcome(LOCKS[lock], file.fileno())
            assert outcome == ("EAGAIN" if is_control else None), f"the {lock} request at vancouver has the outcome {outcome}"
            if not is_control:
                file.write(b"second")
    if IS_CUT:
        return report_result("close succeeds", get_outcome(os.close, descriptors[CASES[0]][0]) is None, is_control)
    if not is_control:
        run_sim("mount", "resume", "tokyo-1")
    time.sleep(6)
    for (lock, call), opened in descriptors.items():
        if USES_SECOND_DESCRIPTOR:
            outcome = get_outcome(os.pread, opened[0], 5, 0)
            assert outcome == (b"first" if is_control else "EIO"), f"the read through the locking descriptor has the outcome {outcome}"
        outcome = get_outcome(CALLS[call], opened.pop() if call == "close" else opened[-1])
        results.append(report_result(f"error of {call} under the {lock} lock", outcome, None if is_control else "EIO"))
        [get_outcome(os.close, descriptor) for descriptor in opened]
        if call == "fallocate" and not is_control:
            results.append(report_result("the next holder's save", (vancouver / f"{lock}-{call}").read_bytes(), b"second"))
    return all(results)


run_reproduction(check_lost_locks, node_counts=(3, 3), mounts_per_site=1)
