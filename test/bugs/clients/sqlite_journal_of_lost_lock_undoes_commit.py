"""An SQLite connection that has lost its lock in a cut still writes its cached pages into the journal, which undoes a later commit.

By default all SQLite settings are the defaults, and the lock's next holder rolls a transaction back.
--synchronous-off needs no rollback: a reader takes the journal for a hot one. --control leaves the cut out.
"""
import contextlib
import sqlite3
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command

IS_SYNCHRONOUS_OFF = "--synchronous-off" in sys.argv


def try_statement(connection, statement):
    try:
        connection.execute(statement).fetchall()
    except sqlite3.Error as error:
        print(f"     {statement}: {error.sqlite_errorname}")
        return False
    return True


def check_commit(simulation):
    def open_database(site):
        connection = sqlite3.connect(simulation.get_mount_path(site) / "show/shots.db", timeout=0, isolation_level=None)
        return contextlib.closing(connection)

    (directory := simulation.get_mount_path("vancouver") / "show").mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    with open_database("vancouver") as local, open_database("tokyo") as remote:
        local.executescript("create table shots(name); insert into shots values('initial')")
        if IS_SYNCHRONOUS_OFF:
            remote.execute("pragma synchronous = off")
        remote.execute("begin immediate")
        remote.execute("select * from shots").fetchall()
        if IS_CONTROL:
            remote.execute("commit")
        else:
            simulation.run_sim("link", "vancouver", "tokyo", "--down")
        local.execute("insert into shots values('committed')")
        simulation.run_sim("heal")
        time.sleep(5)
        if not IS_SYNCHRONOUS_OFF:
            local.execute("begin")
            local.execute("insert into shots values('rolled back')")
        try_statement(remote, "insert into shots values('remote')")
        try_statement(local, "select * from shots" if IS_SYNCHRONOUS_OFF else "rollback")
        try_statement(remote, "commit")
        try_statement(local, "insert into shots values('later')")
    with open_database("vancouver") as reader:
        names = [name for name, in reader.execute("select name from shots")]
    report_check("committed" in names, "rows after the heal", names, "a list with 'committed'")


run_check(check_commit)
