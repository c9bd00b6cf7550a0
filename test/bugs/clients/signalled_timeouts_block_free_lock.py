"""Bug 424 returns for waiters that have handled one signal: their abandoned positions keep all later jobs from a free lock.

Twenty jobs a second call flock(2) with a timeout of 3 s. Each handles one signal, with SA_RESTART, 0.5 s into its wait.
One holder has the lock for 5 s. There is no fault. With --control, the jobs get no such signal.
"""
import fcntl
import os
import signal
import time

from clients_common import IS_CONTROL, report_check, run_check

INTERVAL_SECONDS, TIMEOUT_SECONDS, HOLD_SECONDS, FREE_SECONDS = 0.05, 3, 5, 20


def run_job(path):
    """Exit with 0 after the lock, or die of SIGALRM. The signal is the SIGCHLD of a helper process."""
    if not IS_CONTROL:
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.siginterrupt(signal.SIGCHLD, False)
    if os.fork() == 0:
        time.sleep(0.5)
        os._exit(0)
    descriptor = os.open(path, os.O_RDONLY)
    signal.alarm(TIMEOUT_SECONDS)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    os._exit(0)


def check_lock(simulation):
    path = simulation.get_mount_path("vancouver") / "lock"

    def start_jobs(duration):
        pids = []
        for _ in range(round(duration / INTERVAL_SECONDS)):
            if (pid := os.fork()) == 0:
                try:
                    run_job(path)
                finally:
                    os._exit(2)
            pids.append(pid)
            time.sleep(INTERVAL_SECONDS)
        return pids

    with open(path, "w") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        early_pids = start_jobs(HOLD_SECONDS)
        fcntl.flock(holder, fcntl.LOCK_UN)
    codes = [os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) for pid in early_pids + start_jobs(FREE_SECONDS)][len(early_pids):]
    timeout_count = codes.count(-signal.SIGALRM)
    report_check(set(codes) == {0}, f"timeouts among {len(codes)} jobs that started after the release", timeout_count, 0)


run_check(check_lock, "--sites", "1", "--shards", "4")
