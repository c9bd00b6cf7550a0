"""An ordinary stop of a simulation's mount, and a start in a container."""
import os
import signal
import subprocess
import time

from clients_common import PROGRAM, require_condition


def get_mount_row(simulation, name):
    return next(row for row in map(str.split, simulation.run_sim("status").splitlines()) if row[:2] == ["mount", name])


def terminate_mount(simulation, name):
    """Send SIGTERM to the mount name, as `systemctl stop` does, and wait for its exit."""
    os.kill(int(get_mount_row(simulation, name)[3]), signal.SIGTERM)
    deadline = time.monotonic() + 40
    while get_mount_row(simulation, name)[2] == "up":
        require_condition(time.monotonic() < deadline, f"mount {name} has not exited 40 s after SIGTERM")
        time.sleep(0.1)


def start_contained_mount(simulation, site):
    """Replace the stopped mount of site by one in a new PID namespace."""
    (cluster_path, certificate_path), mount_path = simulation.get_client_files(site), simulation.get_mount_path(site)
    process = subprocess.Popen(["unshare", "--fork", "--kill-child", "--pid", PROGRAM, "mount", "--allow-untraceable-callers", "--on-unreachable=refuse",
                                "--cluster", cluster_path, "--cert", certificate_path, mount_path],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    simulation.cleanup.callback(subprocess.run, ["umount", "--force", "--lazy", "--no-canonicalize", mount_path], capture_output=True)
    simulation.cleanup.callback(process.wait)
    simulation.cleanup.callback(process.kill)
    deadline = time.monotonic() + 40
    while not os.path.ismount(mount_path):
        require_condition(time.monotonic() < deadline, f"the mount of {site} has not started within 40 s")
        time.sleep(0.1)
