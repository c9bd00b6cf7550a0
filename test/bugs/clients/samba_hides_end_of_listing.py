"""In a partition, a long listing through Samba succeeds without the entry that another site owns.

The entry comes after those that the VFS module tests before the listing starts. Needs smbd and smbclient.

With --control there is no partition.
"""
import os
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command, start_samba

FILE_COUNT = 1200


def check_share(simulation):
    directory = simulation.get_mount_path("tokyo") / "shot"
    directory.mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "tokyo")
    for index in range(FILE_COUNT):
        (directory / f"frame-{index}").touch()
    run_command(PROGRAM, "hold", directory / os.listdir(directory)[-1], "--at", "vancouver")
    run_smbclient = start_samba(simulation, "tokyo")
    time.sleep(3)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(6)
    result = run_smbclient("ls shot/*")
    name_count = result.stdout.count("frame-")
    is_correct = name_count == FILE_COUNT or result.returncode != 0 and not IS_CONTROL
    report_check(is_correct, "long listing", f"exit status {result.returncode} and {name_count} names", f"an error, or {FILE_COUNT} names")
    result = run_smbclient(f"ls shot/{os.listdir(directory)[0]}")
    report_check(result.returncode == 0, "exit status of the listing of a local file", result.returncode, 0)


run_check(check_share)
