"""An SQLite connection that has lost its lock in a cut discards the journal of the next holder, or commits to a write-ahead log that is gone.

Each journal mode has its own database. The next holder has spilled pages, so its rollback needs the journal. --control leaves the cut out.
"""
import contextlib
import sqlite3
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command

ROLLBACK_MODES = ("delete", "truncate", "persist")


def check_journals(simulation):
    def open_database(site, mode):
        connection = sqlite3.connect(simulation.get_mount_path(site) / f"show/{mode}.db", timeout=20, isolation_level=None)
        simulation.cleanup.callback(connection.close)
        if mode == "wal":  # It then needs no shared memory.
            connection.execute("pragma locking_mode = exclusive")
        connection.executescript(f"pragma journal_mode = {mode}; pragma cache_size = 10; create table if not exists shots(name)")
        return connection

    (directory := simulation.get_mount_path("vancouver") / "show").mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    remote = {mode: open_database("tokyo", mode) for mode in (*ROLLBACK_MODES, "wal")}
    for mode in ROLLBACK_MODES:
        remote[mode].executescript("begin; insert into shots values('remote')" + "; rollback" * IS_CONTROL)
        (directory / f"{mode}.db-journal").exists()  # Tokyo saves the journal, so its descriptor has no loss to report.
    if not IS_CONTROL:
        simulation.run_sim("link", "vancouver", "tokyo", "--down")
        with contextlib.closing(open_database("vancouver", "wal")) as connection:
            connection.execute("insert into shots values('local')")
    local = {mode: open_database("vancouver", mode) for mode in ROLLBACK_MODES}
    for connection in local.values():
        connection.executescript("begin;" + "insert into shots values(zeroblob(4000));" * 50)
    simulation.run_sim("heal")
    time.sleep(5)
    for mode in ROLLBACK_MODES:
        journal = directory / f"{mode}.db-journal"
        content = journal.read_bytes()
        with contextlib.suppress(sqlite3.OperationalError):
            remote[mode].execute("rollback")
        is_intact = journal.exists() and journal.read_bytes() == content
        report_check(is_intact, f"the next holder's journal in mode {mode} is unchanged", is_intact, True)
    is_committed = False
    with contextlib.closing(remote["wal"]), contextlib.suppress(sqlite3.OperationalError):
        is_committed = bool(remote["wal"].execute("insert into shots values('remote')"))
    is_present = ("remote",) in open_database("vancouver", "wal").execute("select name from shots").fetchall()
    report_check(is_present == is_committed, "presence of the row of the last commit in mode wal", is_present, is_committed)


run_check(check_journals)
