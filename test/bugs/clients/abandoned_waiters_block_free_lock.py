"""Lock requests that have timed out keep all later ones from a free lock, as long as over two requests a second arrive.

Jobs run `flock -w 5 FILE true`, and one holder has the lock for 7 s. There is no fault. With --control it has it for 4 s, so no request times out.
"""
import fcntl
import subprocess
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check

INTERVAL_SECONDS, TIMEOUT_SECONDS, HOLD_SECONDS, FREE_SECONDS = 0.2, 5, 4 if IS_CONTROL else 7, 25


def start_jobs(path, duration):
    jobs = []
    for _ in range(round(duration / INTERVAL_SECONDS)):
        jobs.append(subprocess.Popen(["flock", "-w", str(TIMEOUT_SECONDS), path, "true"]))
        time.sleep(INTERVAL_SECONDS)
    return jobs


def count_failures(path):
    """Return the number of failed jobs among those that started after the release, and the number of the latter."""
    with open(path, "w") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        early_jobs = start_jobs(path, HOLD_SECONDS)
        fcntl.flock(holder, fcntl.LOCK_UN)
    codes = [job.wait(60) for job in early_jobs + start_jobs(path, FREE_SECONDS)][len(early_jobs):]
    require_condition(set(codes) <= {0, 1}, f"flock exited with {set(codes)}")
    return codes.count(1), len(codes)


def check_lock(simulation):
    failure_count, job_count = count_failures(simulation.get_mount_path("vancouver") / "lock")
    report_check(failure_count == 0, f"timeouts among {job_count} jobs that started after the release", failure_count, 0)


run_check(check_lock)
