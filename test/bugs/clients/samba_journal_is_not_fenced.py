"""An SMB client that has lost SQLite's locks in a cut can still write its old pages into the next holder's journal, which undoes a commit.

The script sends the SMB requests of SQLite for Windows itself; a local copy of the database supplies the journal (synchronous = off).
Control: there is no cut, and the SMB client ends its transaction first.
"""
import contextlib
import sqlite3
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import *

LOCKS = [(2**30 + 2, 510, LOCK_SHARED), (2**30 + 1, 1, LOCK_EXCLUSIVE)]


def open_database(path):
    return contextlib.closing(sqlite3.connect(path, timeout=5, isolation_level=None))


def check_commit(simulation):
    (directory := simulation.get_mount_path("vancouver") / "show").mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    session = SmbSession(start_samba_server(simulation, "tokyo"))
    with open_database(directory / "shots.db") as local:
        local.executescript("create table shots(name); insert into shots values('initial')")
        database = session.open_file("show/shots.db")
        for offset, length, flags in LOCKS:
            require_condition(session.lock_range(database, offset, length, flags | LOCK_FAIL_IMMEDIATELY) == "SUCCESS", f"the lock at {offset} failed")
        (simulation.work_directory / "copy").write_bytes(session.read_range(database, 0, 8192)[1])
        with open_database(simulation.work_directory / "copy") as copy:
            copy.executescript("pragma synchronous = off; begin; insert into shots values('remote')")
            journal_content = (simulation.work_directory / "copy-journal").read_bytes()
        if IS_CONTROL:
            session.close_file(database)
        else:
            simulation.run_sim("link", "vancouver", "tokyo", "--down")
        local.execute("insert into shots values('committed')")
        simulation.run_sim("heal")
        time.sleep(5)
        if not IS_CONTROL:
            journal = session.open_file("show/shots.db-journal", ACCESS_READ_WRITE, FILE_OPEN_IF)
            print("     write of the journal:", session.write_range(journal, 0, journal_content), flush=True)
            session.connection.settimeout(20)
            status = None
            with contextlib.suppress(TimeoutError):
                status = session.close_file(journal)
            report_check(status is not None, "status of the journal's CLOSE", status, "any status within 20 s")
        names = [name for name, in local.execute("select name from shots")]
    report_check("committed" in names, "rows after the heal", names, "a list with 'committed'")


run_check(check_commit)
