"""An SQLite connection that outlives a restart of its mount undoes another site's later commit.

Its lock and its database descriptor belong to the old mount, but it creates the journal by path, in the new one.
The default is BEGIN EXCLUSIVE. --immediate has BEGIN IMMEDIATE, which needs a concurrent transaction at the other site.
--sigterm stops the mount in order instead of killing it. --control replaces the restart by a pause of the mount, which also ends the lock.
--untraceable starts the new mount in its own PID namespace.
"""
import sys

from clients_common import IS_CONTROL, report_check, run_check, run_command
from restart_common import start_contained_mount, terminate_mount
from sqlite_common import start_connection

IS_IMMEDIATE = "--immediate" in sys.argv
IS_UNTRACEABLE = "--untraceable" in sys.argv and not IS_CONTROL
QUERY = "select group_concat(name) from shots"


def check_commit(simulation):
    path, other_path = (simulation.get_mount_path(site) / "shots.db" for site in ("tokyo", "vancouver"))
    run_at_vancouver = start_connection(simulation, other_path)
    run_at_vancouver("create table shots(name)")
    run_at_tokyo = start_connection(simulation, path)
    run_at_tokyo(f"insert into shots values('first'); begin {'immediate' if IS_IMMEDIATE else 'exclusive'}")

    if ("--sigterm" in sys.argv or IS_UNTRACEABLE) and not IS_CONTROL:
        terminate_mount(simulation, "tokyo-1")
    else:
        simulation.run_sim("mount", "pause" if IS_CONTROL else "kill", "tokyo-1")
    run_at_vancouver("insert into shots values('saved')")
    if IS_UNTRACEABLE:
        start_contained_mount(simulation, "tokyo")
    else:
        simulation.run_sim("mount", "resume" if IS_CONTROL else "start", "tokyo-1")
    expected = "first,saved"
    report_check((rows := run_command("sqlite3", path, QUERY).strip()) == expected, "rows after the commit", rows, expected)

    if IS_IMMEDIATE:
        run_at_vancouver("begin; insert into shots values('rolled back')")
    run_at_tokyo("insert into shots values('failed')")
    if IS_IMMEDIATE:
        run_at_vancouver("rollback; insert into shots values('last')")
        expected += ",last"
    run_at_tokyo("commit")
    report_check((rows := run_command("sqlite3", other_path, QUERY).strip()) == expected, "final rows", rows, expected)


run_check(check_commit)
