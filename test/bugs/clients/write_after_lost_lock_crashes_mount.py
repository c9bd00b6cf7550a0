"""After one cut, a write through a descriptor that has no lock ends the mount process with a stack overflow.

Another site takes a lock during the cut. While its old descriptor is open, a store into a new mapping of the file fails with EIO,
as documented. The next write(2) on the mapped descriptor crashes the mount. --control leaves the cut out.
"""
import errno
import fcntl
import mmap
import os
import subprocess
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command


def get_result(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def run_job(path):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)
    print("locked", flush=True)
    input()
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    mapping[0] = 1
    print("msync:", get_result(mapping.flush), "write:", get_result(os.write, descriptor, b"line\n"))


def check_mount(simulation):
    simulation.run_sim("link", "tokyo", "vancouver", "--rtt", "40ms")
    path, other_path = (simulation.get_mount_path(site) / "index" for site in ("tokyo", "vancouver"))
    other_path.write_text("saved\n")
    run_command(PROGRAM, "hold", other_path, "--at", "vancouver")
    job = subprocess.Popen([sys.executable, *sys.argv, "--job", path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    simulation.cleanup.callback(job.kill)
    job.stdout.readline()
    if not IS_CONTROL:
        simulation.run_sim("partition", "tokyo", "vancouver")
        run_command("flock", other_path, "sleep", "3")
        simulation.run_sim("heal")
    time.sleep(5)
    print(job.communicate("\n", timeout=60)[0], end="")
    report_check((names := get_result(os.listdir, path.parent)) == ["index"], "listing of tokyo's mount", names, ["index"])
    errors = [line for log in simulation.directory.glob("log*/mount-tokyo*") for line in log.read_text().splitlines() if "fatal error" in line]
    report_check(not errors, "fatal errors in its log", errors, [])


if "--job" in sys.argv:
    run_job(sys.argv[-1])
else:
    run_check(check_mount)
