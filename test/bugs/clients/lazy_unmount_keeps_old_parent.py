"""After `umount -l`, a working directory that another mount moves keeps its old `..` for good, so a save goes to the wrong directory.

The mount runs as root, and a file has been open since before the unmount. With --control, there is no unmount.
"""
import os
import subprocess
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command


def check_parent(simulation):
    other_mount, mount_point = simulation.get_mount_path("vancouver"), simulation.work_directory / "studio"
    (other_mount / "old" / "shot").mkdir(parents=True)
    (other_mount / "new").mkdir()
    mount_point.mkdir()
    cluster_path, certificate_path = simulation.get_client_files("vancouver")
    process = subprocess.Popen([PROGRAM, "mount", "--cluster", cluster_path, "--cert", certificate_path, mount_point], stderr=subprocess.DEVNULL)
    simulation.cleanup.callback(process.wait)
    simulation.cleanup.callback(process.terminate)
    deadline = time.monotonic() + 20
    while not os.path.ismount(mount_point) and time.monotonic() < deadline:
        time.sleep(0.1)
    os.chdir(mount_point / "old" / "shot")
    simulation.cleanup.callback(os.chdir, "/")
    with open("log", "w"):
        if not IS_CONTROL:
            run_command("umount", "--lazy", mount_point, cwd="/")
        (other_mount / "old" / "shot").rename(other_mount / "new" / "shot")
        time.sleep(10)
        with open("../result", "w") as file:
            file.write("saved")
    paths = [str(path.relative_to(other_mount)) for path in other_mount.glob("*/result")]
    report_check(paths == ["new/result"], "path of ../result, saved 10 s after the move", paths, ["new/result"])


run_check(check_parent)
