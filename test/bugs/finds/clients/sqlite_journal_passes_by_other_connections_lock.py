"""An untraceable SQLite connection that outlives one restart of its mount must not undo a later commit (bug 756).

A second connection on the new mount is in a read transaction when the first one writes. --control leaves that transaction out.
"""
import os
import subprocess
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, check_equal, get_outcome, require_condition, run_check, run_command, wait_until

CONNECTION_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], timeout=20, isolation_level=None)
for line in sys.stdin:
    try:
        print([connection.execute(statement).fetchall() for statement in line.split(";")][-1], flush=True)
    except sqlite3.Error as error:
        print("error:", error, flush=True)
"""
QUERY = "SELECT group_concat(name) FROM shots"


def check_commit(simulation):
    def start_connection(root):
        child = simulation.start_child([sys.executable, "-c", CONNECTION_SOURCE, root / "shots.db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        def run_statements(statements):
            print(statements, file=child.stdin, flush=True)
            print(f"{statements}: {child.stdout.readline().strip()}")
        return run_statements

    def start_contained_mount():
        process = simulation.start_child(["unshare", "--fork", "--kill-child", "--pid", PROGRAM, "mount", "--allow-untraceable-callers",
                                          "--cluster", f"{prefix}.toml", "--cert", f"{prefix}.pem", mount_path], stderr=subprocess.DEVNULL)
        require_condition(wait_until(lambda: get_outcome(os.listdir, mount_path) == ["shots.db"], 30), "the mount has not started")
        return process

    prefix, mount_path = simulation.directory / "private/mount-tokyo-1", simulation.work_directory / "studio"
    other_path = simulation.get_mount_path("vancouver-1") / "shots.db"
    mount_path.mkdir()
    run_command("sqlite3", other_path, "CREATE TABLE shots (name)")
    process = start_contained_mount()
    run_old_connection = start_connection(mount_path)
    run_old_connection("INSERT INTO shots VALUES ('first'); BEGIN EXCLUSIVE")
    process.kill()
    time.sleep(1)
    run_command("sqlite3", "-cmd", ".timeout 20000", other_path, "INSERT INTO shots VALUES ('saved')")
    start_contained_mount()
    run_new_connection = start_connection(mount_path)
    run_new_connection(QUERY if IS_CONTROL else f"BEGIN; {QUERY}")
    run_old_connection("INSERT INTO shots VALUES ('failed')")
    run_old_connection("COMMIT")
    if not IS_CONTROL:
        run_new_connection("COMMIT")
    check_equal("final rows", run_command("sqlite3", other_path, QUERY).stdout.strip(), "first,saved")


run_check(check_commit, timeout_seconds=115)
