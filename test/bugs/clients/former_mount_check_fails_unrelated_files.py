"""After a restart of the mount, one leftover descriptor named X gives its process EIO for X-journal and X-wal in every directory.

--control closes that descriptor first.
"""
import contextlib
import os
import shutil
import sqlite3

from clients_common import IS_CONTROL, report_check, run_check
from restart_common import terminate_mount


def check_files(simulation):
    root = simulation.get_mount_path("vancouver")
    for name in "render", "logs", "old", "other":
        (root / name).mkdir()
    (root / "old/render-wal").write_text("old")
    descriptors = [os.open(root / "render", os.O_RDONLY), os.open(root / "cache.db", os.O_RDONLY | os.O_CREAT)]
    terminate_mount(simulation, "vancouver-1")
    simulation.run_sim("mount", "start", "vancouver-1")
    for descriptor in descriptors if IS_CONTROL else ():
        with contextlib.suppress(OSError):
            os.close(descriptor)
    for description, operation in {
        "write of the text file logs/render-journal, with a descriptor of the directory render": lambda: (root / "logs/render-journal").write_text("line"),
        "removal of a tree with old/render-wal": lambda: shutil.rmtree(root / "old"),
        "commit to the new other/cache.db with unix-dotfile": lambda: sqlite3.connect(f"file:{root}/other/cache.db?vfs=unix-dotfile", uri=True).execute("create table shots(name)"),
    }.items():
        outcome = "success"
        try:
            operation()
        except (OSError, sqlite3.Error) as error:
            outcome = repr(error)
        report_check(outcome == "success", description, outcome, "success")


run_check(check_files)
