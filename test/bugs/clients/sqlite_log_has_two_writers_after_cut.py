"""One cut and an `ls -l` at another site destroy a commit of a WAL database that only one mount opens. All other settings are defaults.

The listing ends the mount's locks on -shm, which has the write lock, but not those on the database. After the heal a second
connection commits, and the first one overwrites those frames. --pause pauses the mount instead. --control leaves the listing out.
"""
import contextlib
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command
from sqlite_common import start_connection


def check_database(simulation):
    simulation.run_sim("link", "tokyo", "vancouver", "--rtt", "40ms")
    path, other_path = (simulation.get_mount_path(site) / "show/shots.db" for site in ("tokyo", "vancouver"))
    other_path.parent.mkdir()
    run_command(PROGRAM, "hold", other_path.parent, "--at", "vancouver")
    run_command("sqlite3", path, "pragma journal_mode = wal; create table shots(name)")
    run_statements = start_connection(simulation, path)
    run_statements("insert into shots values('first'); begin; insert into shots values('pending')")

    fault, recovery = (("mount", "pause", "tokyo-1"), ("mount", "resume", "tokyo-1")) if "--pause" in sys.argv else (("partition", "tokyo", "vancouver"), ("heal",))
    simulation.run_sim(*fault)
    run_command(*(("sleep", "4") if IS_CONTROL else ("ls", "-l", other_path.parent)))
    simulation.run_sim(*recovery)
    time.sleep(5)

    run_other_statements = start_connection(simulation, path)
    is_committed = run_other_statements(".timeout 100\ninsert into shots values('saved'); select 'returned'") == ["returned"]
    run_statements("commit; select 'returned'")
    for run in run_statements, run_other_statements:
        with contextlib.suppress(BrokenPipeError):
            run(".exit\n")
    # Both connections have ended. The other mount reads, because of write_after_lost_lock_crashes_mount.py.
    rows = run_command("sqlite3", "-cmd", ".timeout 20000", other_path, "select name from shots").split()
    expected = ["first", "saved"] if is_committed else ["first"]
    report_check(set(expected) <= set(rows), "rows", rows, f"at least {expected}")


run_check(check_database)
