"""A mount whose standard error is a pipe without a reader dies of SIGPIPE at its next log line, and discards its buffered writes.

That happens when the terminal of `roamfs mount ... 2>&1 | tee log` closes: SIGHUP ends tee, and the mount logs its reload.
With --control, the reader stays.
"""
import os
import signal
import subprocess
import time

from guards_common import *


def test_pipe(simulation):
    os.mkdir(mount_point := f"{simulation.directory}/studio")
    prefix = f"{simulation.state_directory}/private/mount-vancouver-1"
    mount = subprocess.Popen([simulation.program, "mount", "--cluster", f"{prefix}.toml", "--cert", f"{prefix}.pem", mount_point], stderr=subprocess.PIPE)
    simulation.mount_processes.append((mount, mount_point))
    if not any(b"msg=mounted" in line for line in mount.stderr):
        raise SetupError("the mount did not start")
    descriptor = os.open(f"{mount_point}/render.log", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, b"frame 1")
    if not IS_CONTROL:
        mount.stderr.close()
    mount.send_signal(signal.SIGHUP)
    time.sleep(1)
    report_result(mount.poll() is None, "exit status of the mount after SIGHUP", mount.poll(), None)
    outcome = get_errno_name(os.close, descriptor)
    report_result(outcome == "success", "close of the written file", outcome, "success")


run_test(test_pipe, "--sites", "1")
