"""A read transaction of SQLite in WAL mode on a healthy mount must keep its snapshot, or fail, after the crash of another mount.

The crashed mount has a connection in a write transaction. A third connection then moves 10 units between two tables, whose sum is always 100.
--control leaves the crash out: that write transaction is rolled back instead. With --cut, a cut replaces the crash.
With --pause-reader, no mount crashes, and the reader's own mount is paused during the transfer.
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
for line in sys.stdin:
    try:
        print([connection.execute(statement).fetchall() for statement in line.split(";")][-1], flush=True)
    except sqlite3.Error as error:
        print("error:", error, flush=True)
"""
PAUSES_READER = "--pause-reader" in sys.argv and not IS_CONTROL
TRANSFER = "BEGIN IMMEDIATE; UPDATE planned SET count = count - 10; UPDATE finished SET count = count + 10; COMMIT; PRAGMA wal_checkpoint"


def check_snapshot(simulation):
    def start_connection(root):
        child = simulation.start_child([sys.executable, "-c", CONNECTION_SOURCE, root / "shots/shots.db"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        def run_statements(statements):
            print(statements, file=child.stdin, flush=True)
            return child.stdout.readline().strip() or f"error: exit status {child.wait()}"
        return run_statements

    root = simulation.get_mount_path("vancouver-1")
    victim_mount, writer_mount = simulation.start_mount("tokyo-1", "victim"), simulation.start_mount("vancouver-1", "writer")
    (root / "shots").mkdir()
    setup = sqlite3.connect(root / "shots/shots.db")
    setup.executescript("PRAGMA journal_mode = WAL; CREATE TABLE planned AS SELECT 100 AS count; CREATE TABLE finished AS SELECT 0 AS count")
    setup.close()
    simulation.hold_tree(root / "shots", "vancouver")
    reader_mount = simulation.start_mount("vancouver-1", "reader")
    run_reader, run_victim = start_connection(reader_mount.path), start_connection(victim_mount.path)
    require_condition(run_reader("BEGIN; SELECT count FROM planned") == "[(100,)]", "the first read has failed")
    require_condition(run_victim("BEGIN IMMEDIATE; UPDATE planned SET count = 0") == "[]", "the write transaction has not begun")
    if IS_CONTROL:
        run_victim("ROLLBACK")
    elif PAUSES_READER:
        run_victim("ROLLBACK")
        reader_mount.send_signal(signal.SIGSTOP)
    elif "--cut" in sys.argv:
        simulation.run_sim("partition", "vancouver", "tokyo")
    else:
        victim_mount.send_signal(signal.SIGKILL)
        victim_mount.wait_for_exit()
    time.sleep(5)
    for _ in range(4):
        print("transfer:", result := start_connection(writer_mount.path)(TRANSFER))
        if not result.startswith("error"):
            break
    else:
        require_condition(False, "no transfer has succeeded")
    reader_mount.send_signal(signal.SIGCONT)
    result = run_reader("SELECT planned.count + finished.count FROM planned, finished")
    report_check(result == "[(100,)]" or result.startswith("error"), "sum in the read transaction", result, "[(100,)] or an error")
    print("commit of the read transaction:", run_reader("COMMIT"))


run_check(check_snapshot, timeout_seconds=115)
