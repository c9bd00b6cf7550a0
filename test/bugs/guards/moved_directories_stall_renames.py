#!/usr/bin/env python3
"""After another mount has moved directories that this kernel knows, each `mv`, `rmdir` or `mkdir -p` of a new name takes 1 s.

The mount's own lookup of a temporary name needs the parent's lock, which the application holds, so it always runs into
refreshTimeout. A rename between two directories also holds the kernel's rename mutex, so another user's renames in
unrelated directories wait. There is no fault and no race.

With --control, the second mount has not seen the directories before the move.
"""
import os
import subprocess
import time

from guards_common import *

USER_ID, OTHER_USER_ID = 61001, 61002
DIRECTORY_COUNT = 12
MAX_COMMAND_SECONDS = 4
MAX_RENAME_SECONDS = 0.7


def measure_longest_rename(directory, stop_path):
    paths, longest_seconds = [f"{directory}/a/file", f"{directory}/b/file"], 0
    for name in "ab":
        os.mkdir(f"{directory}/{name}")
    write_file(paths[0], b"content")
    while not os.path.exists(stop_path):
        start_time = time.monotonic()
        os.rename(*paths)
        longest_seconds = max(longest_seconds, time.monotonic() - start_time)
        paths.reverse()
        time.sleep(0.05)
    return longest_seconds


def test_moved_directories(simulation):
    first_mount, second_mount = simulation.get_mount_point("vancouver-1"), simulation.get_mount_point("vancouver-2")

    def run_shell(command, directory):
        start_time = time.monotonic()
        subprocess.run(["sh", "-ec", command], cwd=directory, user=USER_ID, group=USER_ID, extra_groups=[], check=True,
                       stdout=subprocess.DEVNULL)
        return time.monotonic() - start_time

    make_directory(f"{first_mount}/unrelated", 0o755, OTHER_USER_ID, OTHER_USER_ID)
    stop_path = f"{simulation.directory}/stop"
    other_user = UserProcess(OTHER_USER_ID, lambda: measure_longest_rename(f"{second_mount}/unrelated", stop_path))
    for name, command in (("mv", "mv review/* final/"), ("rmdir", "rmdir review/*")):
        make_directory(f"{first_mount}/{name}", 0o755, USER_ID, USER_ID)
        run_shell(f"mkdir work review final; cd work; mkdir $(seq -f shot%g {DIRECTORY_COUNT})", f"{first_mount}/{name}")
        if not IS_CONTROL:
            run_shell("ls -l work", f"{second_mount}/{name}")
        run_shell("mv work/* review/", f"{first_mount}/{name}")
        time.sleep(4)
        seconds = run_shell(command, f"{second_mount}/{name}")
        report_result(seconds < MAX_COMMAND_SECONDS, f"`{command}` of {DIRECTORY_COUNT} directories", f"{seconds:.2f} s", f"under {MAX_COMMAND_SECONDS} s")
    write_file(stop_path, b"")
    seconds = other_user.get_result()
    report_result(seconds < MAX_RENAME_SECONDS, "longest rename of another user in other directories", f"{seconds:.2f} s", f"under {MAX_RENAME_SECONDS} s")


run_test(test_moved_directories, "--sites", "1", "--mounts-per-site", "2")
