"""One cut destroys saved rows of a WAL database (synchronous = NORMAL) that only one mount opens.

Another site copies the database and its log during the cut, which discards the log's unsaved frames. The locks and the
index in -shm survive. New connections then write behind the lost frames, and a checkpoint copies the hole over saved pages.
--pause pauses the mount instead. --control leaves the fault out.
"""
import subprocess
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command
from sqlite_common import start_connection


def run_sql(path, statements):
    result = subprocess.run(["sqlite3", path, statements], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60)
    return result.stdout.strip()


def check_database(simulation):
    simulation.run_sim("link", "tokyo", "vancouver", "--rtt", "40ms")
    path, other_path = (simulation.get_mount_path(site) / "show/shots.db" for site in ("tokyo", "vancouver"))
    other_path.parent.mkdir()
    run_command(PROGRAM, "hold", other_path.parent, "--at", "vancouver")
    # The exit of this connection checkpoints and saves the rows.
    run_command("sqlite3", path, "pragma journal_mode = wal; create table shots(name); create table notes(text); insert into shots values('saved')")
    run_statements = start_connection(simulation, path)
    run_statements("pragma synchronous = normal; insert into shots values('unsaved')")

    fault, recovery = (("mount", "pause", "tokyo-1"), ("mount", "resume", "tokyo-1")) if "--pause" in sys.argv else (("partition", "tokyo", "vancouver"), ("heal",))
    if not IS_CONTROL:
        simulation.run_sim(*fault)
    run_command("cp", other_path, f"{other_path}-wal", simulation.work_directory)
    if not IS_CONTROL:
        simulation.run_sim(*recovery)
    time.sleep(5)

    for attempt in range(3):  # docs/guarantees.md: after EIO, open the file again and repeat the work.
        print(f"insertion {attempt} into another table: {(error := run_sql(path, 'insert into notes values(1)')) or 'committed'}")
        if not error:
            break
    print("checkpoint:", run_sql(path, "pragma wal_checkpoint"))
    run_statements(".exit\n")
    rows = run_sql(path, "select name from shots where name = 'saved'")
    report_check(rows == "saved", "the row that was checkpointed before the fault", rows, "saved")
    error = run_sql(path, "insert into notes values(2)")
    report_check(not error, "error of an insertion after all connections have closed", error, "none")


run_check(check_database)
