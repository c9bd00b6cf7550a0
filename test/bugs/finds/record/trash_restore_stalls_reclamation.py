"""Removed files must be deleted after about 35 s (L8), also after `trash restore` commands that have succeeded without a fault.

--chmod runs `roamfs chmod -R` instead. --control runs no command.
"""
import os, sys, time
from record_common import report_result, run_reproduction, wait_until, write_file

DIRECTORY_COUNT = 40


def check_promise(simulation, is_control):
    mounts = list(map(simulation.get_mount_point, simulation.mounts))
    for index in range(DIRECTORY_COUNT):
        directory, command_directory = (f"{mounts[position % 2]}/{index}" for position in (index, index // 2))
        os.mkdir(directory)
        write_file(directory + "/file", b"x" * (100_000 if index % 3 else 100))
        if is_control:
            continue
        if "--chmod" in sys.argv:
            simulation.require_roamfs("chmod", "-R", "750", command_directory)
        else:
            os.unlink(directory + "/file")
            simulation.require_roamfs("trash", "restore", command_directory + "/file")
    for index in range(DIRECTORY_COUNT):
        os.unlink(f"{mounts[0]}/{index}/file")
        os.rmdir(f"{mounts[0]}/{index}")

    def count_fragments():
        time.sleep(1)
        return int(simulation.require_roamfs("fsck", *simulation.admin_flags, "--skip-data").split()[1])

    start = time.monotonic()
    wait_until(lambda: count_fragments() == 1, 65)
    return report_result(f"fragments {time.monotonic() - start:.0f} s after the removal of all files", count_fragments(), 1)


run_reproduction(check_promise, mounts_per_site=1, rtt_ms=4, flags=["--trash-retention", "5s"])
