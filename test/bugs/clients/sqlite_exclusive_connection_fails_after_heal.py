"""A connection with locking_mode = EXCLUSIVE keeps its lock through a cut, but each read fails after the heal.

In the cut, it rolls back (default), or its thread calls stat on the journal (--stat).
SQLite keeps the journal open in this mode, so no LOOKUP ends the refusal. --control leaves the cut out.
"""
import contextlib
import sqlite3
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command


def run_statement(connection, statement):
    try:
        return connection.execute(statement).fetchall()
    except sqlite3.Error as error:
        return f"{error} ({error.sqlite_errorname})"


def check_connection(simulation):
    simulation.run_sim("link", "tokyo", "vancouver", "--rtt", "40ms")
    directory, path = simulation.get_mount_path("vancouver") / "show", simulation.get_mount_path("tokyo") / "show/shots.db"
    directory.mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    run_command("sqlite3", directory / "shots.db", "create table shots(name); create table notes(text); insert into notes values('saved')")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.executescript("pragma locking_mode = exclusive; insert into shots values('first')")
        is_rollback = "--stat" not in sys.argv
        if is_rollback:
            connection.executescript("begin; insert into shots values('rolled back')")
        if not IS_CONTROL:
            simulation.run_sim("partition", "tokyo", "vancouver")
        time.sleep(7)
        if is_rollback:
            print("rollback:", run_statement(connection, "rollback"))
        else:
            with contextlib.suppress(OSError):
                path.with_name("shots.db-journal").stat()
        simulation.run_sim("heal")
        for _ in range(4):
            time.sleep(5)
            print("query:", rows := run_statement(connection, "select text from notes"))
        report_check(rows == [("saved",)], "query 20 s after the heal", rows, [("saved",)])


run_check(check_connection)
