"""Many processes call `flock --shared --timeout 1` on one remote file. Each waits for a round trip of all before it. --control uses one process."""
import subprocess
import time

from clients_common import IS_CONTROL, report_check, run_check


def check_timeouts(simulation):
    (simulation.get_mount_path("vancouver") / "asset").touch()
    path, start_time = simulation.get_mount_path("tokyo") / "asset", time.monotonic()
    for process in [subprocess.Popen(["flock", "--shared", "--timeout", "1", path, "true"]) for _ in range(1 if IS_CONTROL else 100)]:
        process.wait()
    seconds = round(time.monotonic() - start_time, 1)
    report_check(seconds < 12, "seconds until all have ended", seconds, "below 12")


run_check(check_timeouts)
