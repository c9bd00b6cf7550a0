"""Once a mount is no longer at its first mount point, a mapping of a file that another mount has rewritten gets SIGBUS.

The mount runs as root, and there is no lazy unmount: `mount --bind FIRST SECOND; umount FIRST`, as when a container keeps a volume.
With --rename, the mount point's parent is renamed instead. With --control, the first mount point stays.
"""
import os
import subprocess
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command

READER_SOURCE = """
import mmap, os, sys
with open(sys.argv[1], "rb") as file:
    for size in range(1, 6):
        with open(sys.argv[2], "wb") as writer:
            writer.write(b"x" * size)
        with mmap.mmap(file.fileno(), size, prot=mmap.PROT_READ) as mapping:
            assert mapping[:] == b"x" * size
"""


def check_mapping(simulation):
    other_path, first, second = simulation.get_mount_path("vancouver") / "scene", *(simulation.work_directory / name / "studio" for name in ("first", "second"))
    other_path.write_text("saved")
    first.mkdir(parents=True)
    cluster_path, certificate_path = simulation.get_client_files("vancouver")
    process = subprocess.Popen([PROGRAM, "mount", "--cluster", cluster_path, "--cert", certificate_path, first], stderr=subprocess.DEVNULL)
    simulation.cleanup.callback(process.wait)
    simulation.cleanup.callback(process.terminate)
    deadline = time.monotonic() + 20
    while not os.path.ismount(first) and time.monotonic() < deadline:
        time.sleep(0.1)
    time.sleep(1)
    if "--rename" in sys.argv:
        first.parent.rename(second.parent)
    else:
        second.mkdir(parents=True)
        run_command("mount", "--bind", first, second)
        if not IS_CONTROL:
            run_command("umount", first)
    simulation.cleanup.callback(subprocess.run, ["umount", "--lazy", second])
    result = subprocess.run([sys.executable, "-c", READER_SOURCE, second / "scene", other_path], timeout=60)
    report_check(result.returncode == 0, "exit code of the reader", result.returncode, 0)


run_check(check_mapping)
