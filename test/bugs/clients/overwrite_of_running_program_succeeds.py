"""cp onto a program that runs on another mount succeeds, and crashes it. A local disk gives ETXTBSY.

There is no fault. --control runs cp on the program's own mount.
"""
import shutil
import subprocess
import time

from clients_common import IS_CONTROL, report_check, run_check


def check_program(simulation):
    path, other_path = (simulation.get_mount_path(site) / "sleep" for site in ("vancouver", "tokyo"))
    shutil.copy(shutil.which("sleep"), path)
    program = subprocess.Popen([path, "6"], cwd=simulation.work_directory)
    time.sleep(1)
    copy = subprocess.run(["cp", shutil.which("true"), path if IS_CONTROL else other_path], timeout=60)
    report_check(copy.returncode == 1, "exit status of cp", copy.returncode, 1)
    report_check(program.wait(60) == 0, "exit status of the running program", program.returncode, 0)


run_check(check_program)
