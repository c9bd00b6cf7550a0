"""One refused stat(2) of an unrelated path makes SQLite fail on a database that the mount's own site owns.

A thread has SQLite's shared lock, because it iterates over a query. It calls stat(2) on a file of a site that is cut off.
All its reads of the database fail from then on, also after the heal, until its last cursor is closed.

With --control, another thread calls stat(2).
"""
import concurrent.futures
import os
import sqlite3
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command

ROW_COUNT = 2000
RECOVERY_SECONDS = 8


def create_database(path):
    connection = sqlite3.connect(path)
    connection.execute("create table assets (description)")
    connection.executemany("insert into assets values (?)", [("x" * 2000,)] * ROW_COUNT)
    connection.commit()
    connection.close()
    return sqlite3.connect(path)


def count_rows(get_cursor):
    try:
        return len(get_cursor().fetchall())
    except sqlite3.Error as error:
        return repr(error)


def check_databases(simulation):
    for site in ("vancouver", "tokyo"):
        (simulation.get_mount_path(site) / site).mkdir()
        run_command(PROGRAM, "hold", simulation.get_mount_path(site) / site, "--at", site)
        run_command(PROGRAM, "move", simulation.get_mount_path(site) / site, "--to", site, "--wait")
    (simulation.get_mount_path("tokyo") / "tokyo" / "texture").write_bytes(b"content")
    root = simulation.get_mount_path("vancouver")
    connection, query = create_database(root / "vancouver" / "assets.db"), "select * from assets"

    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(4)
    cursor, remote_path = connection.execute(query), root / "tokyo" / "texture"
    if IS_CONTROL:
        is_found = concurrent.futures.ThreadPoolExecutor(1).submit(os.path.exists, remote_path).result()
    else:
        is_found = os.path.exists(remote_path)
    require_condition(not is_found, "the stat of the other site's file was not refused")
    count = count_rows(lambda: connection.execute(query))
    report_check(count == ROW_COUNT, "rows of a query of the site's own database in the cut", count, ROW_COUNT)

    simulation.run_sim("heal")
    time.sleep(RECOVERY_SECONDS)
    require_condition(os.path.exists(remote_path), "the link has not healed")
    count = count_rows(lambda: cursor)
    report_check(count == ROW_COUNT, f"rows of the first cursor, {RECOVERY_SECONDS} s after the heal", count, ROW_COUNT)
    connection.close()


run_check(check_databases)
