"""A blocking lock request fails with the kernel's internal errno 512 (ERESTARTSYS) when its mount gets SIGTERM.

With --control, the mount gets SIGKILL.
"""
import fcntl
import os
import subprocess
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check


def check_waiter(simulation):
    mount_point = simulation.work_directory / "studio"
    mount_point.mkdir()
    cluster_path, certificate_path = simulation.get_client_files("vancouver")
    process = subprocess.Popen([PROGRAM, "mount", "--cluster", cluster_path, "--cert", certificate_path, mount_point], stderr=subprocess.DEVNULL)
    simulation.cleanup.callback(subprocess.run, ["umount", "--force", "--lazy", "--quiet", mount_point], capture_output=True)
    simulation.cleanup.callback(process.wait)
    simulation.cleanup.callback(process.terminate)
    deadline = time.monotonic() + 20
    while not os.path.ismount(mount_point) and time.monotonic() < deadline:
        time.sleep(0.1)
    with open(simulation.get_mount_path("vancouver") / "lock", "w") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        waiter = subprocess.Popen(["flock", mount_point / "lock", "true"], stderr=subprocess.PIPE, text=True)
        time.sleep(1)
        process.kill() if IS_CONTROL else process.terminate()
        message = waiter.communicate(timeout=30)[1].strip().split(": ")[-1]
    report_check("512" not in message, "error of flock", repr(message), "ENOTCONN or ECONNABORTED")


run_check(check_waiter)
