"""The ExecStopPost of roamfs-mount@.service force-unmounts whatever is at the mount point, also if the unit has not mounted it.

The tree is already mounted, as by /etc/fstab, and an application has a file open. The unit's start fails with "already mounted", and
systemd.service(5) runs ExecStopPost after a failed start too. This script runs the unit's commands in that order, without systemd.
With --beneath, the unit starts and stops normally on top of a local file system. With --control, ExecStopPost is left out.
"""
import os
import shlex
import subprocess
import sys
import time
from pathlib import Path

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command


def get_unit_command(simulation, key, mount_point):
    unit = (Path(os.environ["ROAMFS_SOURCE"]) / "packaging" / "systemd" / "roamfs-mount@.service").read_text()
    line = next((line for line in unit.splitlines() if line.startswith(f"{key}=")), "=true").split("=", 1)[1].lstrip("-")
    cluster_path, certificate_path = simulation.get_client_files("vancouver")
    for old, new in (("/usr/bin/roamfs", PROGRAM), ("/etc/roamfs/cluster.toml", cluster_path), ("/etc/roamfs/mount.pem", certificate_path),
                     ("$ROAMFS_MOUNT_FLAGS", f"--log-file {simulation.work_directory}/mount.log"), ("%f", mount_point),
                     ("/run/roamfs-mount-%i.pid", simulation.work_directory / "mount.pid")):
        line = line.replace(old, str(new))
    return shlex.split(line)


def check_live_mount(simulation):
    mount_point = simulation.get_mount_path("vancouver")
    descriptor = os.open(mount_point / "frame", os.O_WRONLY | os.O_CREAT)
    start = subprocess.run(get_unit_command(simulation, "ExecStart", mount_point), capture_output=True, text=True)
    require_condition("already mounted" in start.stderr, f"ExecStart gave {start}")
    if not IS_CONTROL:
        subprocess.run(get_unit_command(simulation, "ExecStopPost", mount_point))
    try:
        os.write(descriptor, b"pixels")
        result = os.close(descriptor)
    except OSError as error:
        result = error
    report_check(result is None, "error of the application's save", result, None)


def check_file_system_beneath(simulation):
    mount_point = simulation.work_directory / "studio"
    mount_point.mkdir()
    run_command("mount", "-t", "tmpfs", "local", mount_point)
    simulation.cleanup.callback(subprocess.run, ["umount", "--quiet", mount_point])
    (mount_point / "local").touch()
    run_command(*get_unit_command(simulation, "ExecStart", mount_point))
    run_command("umount", "--lazy", mount_point)
    time.sleep(1)
    if not IS_CONTROL:
        subprocess.run(get_unit_command(simulation, "ExecStopPost", mount_point))
    names = os.listdir(mount_point)
    report_check(names == ["local"], "listing of the mount point after the stop", names, ["local"])


run_check(check_file_system_beneath if "--beneath" in sys.argv else check_live_mount)
