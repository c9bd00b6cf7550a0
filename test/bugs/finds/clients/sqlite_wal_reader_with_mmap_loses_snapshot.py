"""A read transaction of SQLite in WAL mode on a healthy mount must keep its snapshot, or fail, after the crash of another mount.

The connections use PRAGMA mmap_size. After the crash and a commit elsewhere, a second connection on the reader's mount reads the database.
--control leaves the crash out.
"""
import signal
import sqlite3
import subprocess
import sys
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check

CONNECTION_SOURCE = """
import sqlite3, sys
connection = sqlite3.connect(sys.argv[1], timeout=2, isolation_level=None)
connection.execute(f"PRAGMA mmap_size = {sys.argv[2]}")
for line in sys.stdin:
    try:
        print([connection.execute(statement).fetchall() for statement in line.split(";")][-1], flush=True)
    except sqlite3.Error as error:
        print("error:", error, flush=True)
"""
TRANSFER = "BEGIN IMMEDIATE; UPDATE planned SET count = count - 10; UPDATE finished SET count = count + 10; COMMIT; PRAGMA wal_checkpoint"


def check_snapshot(simulation):
    def start_connection(root):
        child = simulation.start_child([sys.executable, "-c", CONNECTION_SOURCE, root / "shots/shots.db", 1 << 24],
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        def run_statements(statements):
            print(statements, file=child.stdin, flush=True)
            return child.stdout.readline().strip() or f"error: exit status {child.wait()}"
        return run_statements

    root = simulation.get_mount_path("vancouver-1")
    victim_mount = simulation.start_mount("tokyo-1", "victim")
    reader_mount = simulation.start_mount("vancouver-1", "reader")
    (root / "shots").mkdir()
    setup = sqlite3.connect(root / "shots/shots.db")
    setup.executescript("PRAGMA journal_mode = WAL; CREATE TABLE planned AS SELECT 100 AS count; CREATE TABLE finished AS SELECT 0 AS count")
    setup.close()
    simulation.hold_tree(root / "shots", "vancouver")
    run_reader, run_victim = start_connection(reader_mount.path), start_connection(victim_mount.path)
    require_condition(run_reader("BEGIN; SELECT count FROM planned") == "[(100,)]", "the first read has failed")
    require_condition(run_victim("BEGIN IMMEDIATE") == "[]", "the write transaction has not begun")
    if IS_CONTROL:
        run_victim("ROLLBACK")
    else:
        victim_mount.send_signal(signal.SIGKILL)
        victim_mount.wait_for_exit()
    time.sleep(5)
    require_condition(any(not start_connection(root)(TRANSFER).startswith("error") for _ in range(4)), "no transfer has succeeded")
    print("second connection:", start_connection(reader_mount.path)("SELECT * FROM planned, finished"))
    result = run_reader("SELECT count FROM finished")
    report_check(result == "[(0,)]" or result.startswith("error"), "finished in the transaction that has read planned = 100", result, "[(0,)] or an error")
    if not result.startswith("error"):
        print("commit of the read transaction:", run_reader("COMMIT"))


run_check(check_snapshot, timeout_seconds=115)
