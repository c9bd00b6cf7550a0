"""Bug 743: an SMB client that has lost SQLite's locks removes the next holder's journal, so half of a transaction replaces committed rows.

The script sends the SMB requests of SQLite for Windows itself. winLock unlocks the shared range before it requests the exclusive lock.
A COMMIT in the cut fails with SQLITE_BUSY, and ROLLBACK after the heal removes the journal by name.
Control: the client does not repeat its COMMIT in the cut.
"""
import contextlib
import sqlite3
import subprocess
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import *

PENDING_RANGE, RESERVED_RANGE, SHARED_RANGE = (2**30, 1), (2**30 + 1, 1), (2**30 + 2, 510)
ROW_COUNT, FILE_DELETE_ON_CLOSE = 400, 0x1000
INTERRUPTED_WRITER = """import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1], isolation_level=None)
connection.executescript("pragma cache_size = 10; begin; update shots set state = 'unfinished' where rowid <= 200")
os._exit(0)"""


def open_database(path):
    return contextlib.closing(sqlite3.connect(path, timeout=5, isolation_level=None))


def check_rows(simulation):
    (directory := simulation.get_mount_path("vancouver") / "show").mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    session = SmbSession(start_samba_server(simulation, "tokyo"))
    with open_database(directory / "shots.db") as local:
        local.executescript("create table shots(state, padding); begin;" + "insert into shots values('committed', zeroblob(1000));" * ROW_COUNT + "commit")
    database = session.open_file("show/shots.db")

    def set_lock(byte_range, flags):
        status = session.lock_range(database, *byte_range, flags if flags == LOCK_UNLOCK else flags | LOCK_FAIL_IMMEDIATELY)
        print(f"     lock of {byte_range} with flags {flags}: {status}", flush=True)
        return status == "SUCCESS"

    def upgrade_lock():
        set_lock(SHARED_RANGE, LOCK_UNLOCK)
        require_condition(not set_lock(SHARED_RANGE, LOCK_EXCLUSIVE), "the exclusive lock was granted")
        set_lock(SHARED_RANGE, LOCK_SHARED)

    require_condition(set_lock(SHARED_RANGE, LOCK_SHARED) and set_lock(RESERVED_RANGE, LOCK_EXCLUSIVE), "the first locks failed")
    journal = session.open_file("show/shots.db-journal", ACCESS_READ_WRITE, FILE_OPEN_IF)
    session.write_range(journal, 0, bytes(512))
    with open_database(directory / "shots.db") as reader:  # It makes the first COMMIT fail, which keeps the pending lock.
        reader.executescript("begin; select count(*) from shots")
        require_condition(set_lock(PENDING_RANGE, LOCK_EXCLUSIVE), "the pending lock failed")
        upgrade_lock()
    simulation.run_sim("link", "vancouver", "tokyo", "--down")
    subprocess.run([sys.executable, "-c", INTERRUPTED_WRITER, directory / "shots.db"], check=True, timeout=60)
    if not IS_CONTROL:
        upgrade_lock()
    simulation.run_sim("heal")
    time.sleep(5)
    session.close_file(journal)
    print("     removal of the journal:", session.close_file(session.open_file("show/shots.db-journal", ACCESS_DELETE, FILE_OPEN, FILE_DELETE_ON_CLOSE)), flush=True)
    session.close_file(database)
    with open_database(directory / "shots.db") as local:
        row_counts = dict(local.execute("select state, count(*) from shots group by state"))
    report_check(row_counts == {"committed": ROW_COUNT}, "rows after the heal", row_counts, {"committed": ROW_COUNT})


run_check(check_rows)
