"""A blocking lock request whose process handles a periodic signal never gets a lock that others keep taking in turns.

Four jobs hold the lock for 0.3 s each, in a loop. One more calls flock(2) once, with SA_RESTART and a timer of 0.5 s, so the kernel
restarts the call. There is no fault. With --control, it has no timer. With --local, the file is on the local disk.
"""
import subprocess
import sys
import time

from clients_common import IS_CONTROL, report_check, run_check

JOB_SOURCE = """
import fcntl, sys, time
with open(sys.argv[1], "a") as file:
    while True:
        fcntl.flock(file, fcntl.LOCK_EX)
        print(flush=True)
        time.sleep(0.3)
        fcntl.flock(file, fcntl.LOCK_UN)
        time.sleep(0.05)
"""
WAITER_SOURCE = """
import fcntl, signal, sys
with open(sys.argv[1], "a") as file:
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, float(sys.argv[2]), float(sys.argv[2]))
    fcntl.flock(file, fcntl.LOCK_EX)
    signal.setitimer(signal.ITIMER_REAL, 0)
"""
JOB_COUNT, TIMEOUT_SECONDS = 4, 30


def check_waiter(simulation):
    path = (simulation.work_directory if "--local" in sys.argv else simulation.get_mount_path("vancouver")) / "lock"
    path.touch()
    jobs = [subprocess.Popen([sys.executable, "-c", JOB_SOURCE, path], stdout=subprocess.PIPE) for _ in range(JOB_COUNT)]
    try:
        time.sleep(2)
        start = time.monotonic()
        try:
            subprocess.run([sys.executable, "-c", WAITER_SOURCE, path, "0" if IS_CONTROL else "0.5"], timeout=TIMEOUT_SECONDS, check=True)
        except subprocess.TimeoutExpired:
            pass
        duration = time.monotonic() - start
    finally:
        for job in jobs:
            job.kill()
        grant_count = sum(len(job.communicate()[0]) for job in jobs)
    report_check(duration < TIMEOUT_SECONDS, f"wait for the lock ({grant_count} grants to the jobs)", f"{duration:.1f} s", "about 1.2 s")


run_check(check_waiter)
