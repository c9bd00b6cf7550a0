"""SQLite reports an intact database as malformed after a cut, because a lost lock gives reads EIO. --control leaves the cut out."""
import contextlib
import sqlite3
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check


def check_error(simulation):
    with contextlib.ExitStack() as cleanup:
        local, remote = (cleanup.enter_context(contextlib.closing(sqlite3.connect(simulation.get_mount_path(site) / "shots.db", isolation_level=None)))
                         for site in ("vancouver", "tokyo"))
        local.executescript("create table shots(name); create table frames(name)")
        remote.execute("begin")
        remote.execute("select * from shots").fetchall()
        if not IS_CONTROL:
            simulation.run_sim("partition", "vancouver", "tokyo")
            local.execute("insert into shots values('committed')")
            simulation.run_sim("heal")
        time.sleep(5)
        try:
            outcome = remote.execute("select * from frames").fetchall()
        except sqlite3.Error as error:
            outcome = error.sqlite_errorname
        require_condition(local.execute("pragma integrity_check").fetchall() == [("ok",)], "the database is damaged")
    report_check(outcome != "SQLITE_CORRUPT", "query of an intact database", outcome, "rows or an I/O error")


run_check(check_error)
