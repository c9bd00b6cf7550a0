"""After a restart of a mount with untraceable callers, cp -r and rm -r must work on a file whose name ends in -journal.

An idle process has its working directory in the dead mount. --control leaves that process out.
"""
import os
import subprocess
import time

from clients_common import IS_CONTROL, PROGRAM, check_equal, get_outcome, require_condition, run_check, run_command, wait_until


def check_journal_name(simulation):
    def start_contained_mount():
        process = simulation.start_child(["unshare", "--fork", "--kill-child", "--pid", PROGRAM, "mount", "--allow-untraceable-callers",
                                          "--cluster", f"{prefix}.toml", "--cert", f"{prefix}.pem", mount_path], stderr=subprocess.DEVNULL)
        require_condition(wait_until(lambda: get_outcome(os.listdir, mount_path) == ["notes"], 30), "the mount has not started")
        return process

    prefix, mount_path = simulation.directory / "private/mount-vancouver-1", simulation.work_directory / "studio"
    mount_path.mkdir()
    (notes := simulation.get_mount_path("vancouver-1") / "notes").mkdir()
    (notes / "art-journal").write_text("text")
    process = start_contained_mount()
    if not IS_CONTROL:
        simulation.start_child(["sleep", "100"], cwd=mount_path)
    process.kill()
    time.sleep(1)
    start_contained_mount()
    for command in (("cp", "-r", "notes", "copy"), ("rm", "-r", "notes")):
        check_equal(f"errors of {command[0]}", run_command(*command, cwd=mount_path, must_succeed=False).stderr, "")


run_check(check_journal_name, timeout_seconds=115)
