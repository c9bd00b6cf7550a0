"""X1, X23: without any fault, a process that has a database open through two running mounts gets EIO for its journal unless it holds an fcntl lock.

--control closes the idle connection of the other mount first.
"""
import contextlib
import sqlite3

from clients_common import IS_CONTROL, report_check, run_check


def check_commits(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    for index, (option, mode) in enumerate([("vfs=unix", "delete"), ("vfs=unix", "persist"), ("vfs=unix", "truncate"), ("vfs=unix-dotfile", "delete"), ("nolock=1", "delete")]):
        writer, idle = (sqlite3.connect(f"file:{simulation.get_mount_path(site)}/{index}.db?{option}", uri=True) for site in ("vancouver", "tokyo"))
        with contextlib.closing(writer), contextlib.closing(idle):
            if IS_CONTROL:
                idle.close()
            outcome = "success"
            try:
                writer.executescript(f"pragma journal_mode={mode}; create table shots(name); insert into shots values(1); pragma journal_mode=delete")
            except sqlite3.Error as error:
                outcome = repr(error)
            report_check(outcome == "success", f"commit with {option}, journal_mode={mode}", outcome, "success")


run_check(check_commits)
