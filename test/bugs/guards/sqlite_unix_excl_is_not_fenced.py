"""With SQLite's built-in VFS unix-excl, a connection that has lost its lock in a cut still changes the journal, and a commit is lost.

That VFS takes one exclusive lock without an earlier shared one. --wal uses a write-ahead log, whose index is then in private memory.
Control: the default VFS with locking_mode = exclusive, and the same cut.
"""
import sqlite3

from guards_common import *

USES_WAL = "--wal" in sys.argv


def try_statement(connection, statement):
    try:
        connection.execute(statement).fetchall()
    except sqlite3.Error as error:
        print(f"     {statement}: {error.sqlite_errorname}")
        return False
    return True


def test_commit(simulation):
    def open_database(site, vfs="unix"):
        uri = f"file:{simulation.get_mount_point(site + '-1')}/show/shots.db?vfs={vfs}"
        return contextlib.closing(sqlite3.connect(uri, uri=True, timeout=5, isolation_level=None))

    os.mkdir(directory := simulation.get_mount_point("vancouver-1") + "/show")
    simulation.run_roamfs("hold", directory, "--at", "vancouver", check=True)
    expected = ["initial", "committed"]
    with open_database("tokyo", "unix" if IS_CONTROL else "unix-excl") as remote:
        if IS_CONTROL:
            remote.execute("pragma locking_mode = exclusive")
        if USES_WAL:
            remote.execute("pragma journal_mode = wal")
        remote.executescript("create table shots(name); insert into shots values('initial')")
        if not USES_WAL:
            remote.execute("begin immediate")
        remote.execute("select * from shots").fetchall()
        simulation.run_sim("link", "vancouver", "tokyo", "--down")
        with open_database("vancouver") as local:
            if USES_WAL:
                local.execute("pragma locking_mode = exclusive")
            local.execute("insert into shots values('committed')")
            simulation.run_sim("heal")
            time.sleep(5)
            if USES_WAL:
                if try_statement(remote, "insert into shots values('remote')"):
                    expected.append("remote")
            else:
                local.execute("begin")
                local.execute("insert into shots values('rolled back')")
                try_statement(remote, "insert into shots values('remote')")
                try_statement(local, "rollback")
                try_statement(remote, "commit")
                if try_statement(local, "insert into shots values('later')"):
                    expected.append("later")
    with open_database("vancouver") as reader:
        names = [name for name, in reader.execute("select name from shots")]
    report_result(names == expected, "rows after the heal", names, expected)


run_test(test_commit, "--sites", "2")
