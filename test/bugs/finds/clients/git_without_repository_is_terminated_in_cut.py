"""In a cut, Git commands that need no repository must work in a directory that the site owns, below a directory of another site.

--control leaves the cut out.
"""
import os
import time

from clients_common import IS_CONTROL, check_equal, run_check, run_command


def check_commands(simulation):
    (own := simulation.get_mount_path("vancouver-1") / "shows/own").mkdir(parents=True)
    environment = {**os.environ, "HOME": str(simulation.work_directory)}
    run_command("git", "init", "--template=", own / "tools", env=environment)
    for name in ("first", "second"):
        (own / name).write_text("content")
    simulation.hold_tree(own.parent, "tokyo")
    simulation.hold_tree(own, "vancouver")
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(5)
    for arguments in (("config", "--global", "user.name", "test"), ("diff", "--no-index", "first", "second"), ("ls-remote", "tools")):
        check_equal(f"exit status of git {arguments[0]}", run_command("git", *arguments, cwd=own, env=environment, must_succeed=False).returncode, 0)


run_check(check_commands, timeout_seconds=115)
