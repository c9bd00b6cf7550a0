"""Blocking lock requests on one mount never get a free lock, if their processes handle a signal more often than once per round trip.

The file's owner is 150 ms away. A holder has the lock for 2 s. Four processes call flock(2) once each, with SA_RESTART and a timer of 0.1 s.
There is no fault. With --control, they have no timer.
"""
import fcntl
import subprocess
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command

WAITER_SOURCE = """
import fcntl, signal, sys, time
interval, phase = map(float, sys.argv[2:])
with open(sys.argv[1]) as file:
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, False)
    if interval:
        signal.setitimer(signal.ITIMER_REAL, 2 * interval - time.monotonic() % interval + phase * interval, interval)
    fcntl.flock(file, fcntl.LOCK_EX)
    signal.setitimer(signal.ITIMER_REAL, 0)
"""
ROUND_COUNT, TIMEOUT_SECONDS = 5, 30


def run_round(simulation, path):
    """Return whether all waiters got the lock."""
    with open(path) as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        arguments = [sys.executable, "-c", WAITER_SOURCE, simulation.get_mount_path("tokyo") / "lock", "0" if IS_CONTROL else "0.1"]
        waiters = [subprocess.Popen([*arguments, phase]) for phase in ("0", "0.25", "0.5", "0.75")]
        time.sleep(2)
    start = time.monotonic()
    while any(waiter.poll() is None for waiter in waiters) and time.monotonic() < start + TIMEOUT_SECONDS:
        time.sleep(0.1)
    codes = [waiter.poll() for waiter in waiters]
    for waiter in waiters:
        waiter.kill()
        waiter.wait()
    report_check(codes == [0] * 4, f"exit codes of the waiters {time.monotonic() - start:.1f} s after the release", codes, [0] * 4)
    return codes == [0] * 4


def check_waiters(simulation):
    path = simulation.get_mount_path("vancouver") / "lock"
    path.touch()
    run_command(PROGRAM, "hold", path, "--at", "vancouver")
    all(run_round(simulation, path) for _ in range(ROUND_COUNT))


run_check(check_waiters)
