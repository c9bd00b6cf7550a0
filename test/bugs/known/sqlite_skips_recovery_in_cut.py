"""A cut that begins during SQLite's recovery lets it read a transaction that is rolled back after the heal.

The database is owned by tokyo; its directory and a hot journal by vancouver. SQLite finds the journal, takes its exclusive lock, and calls
stat again. It takes that refusal for another process's rollback. The VFS hooks only leave the journal, as a crash would, and time the cut.
Control: there is no cut.
"""
from sqlite_common import *

OPEN_TYPE = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_int, ctypes.c_int)


def check_sqlite(cluster):
    cluster.start_sites(rtt="40ms")
    path = cluster.get_path("tokyo-1", cluster.create_file("database", b"", "vancouver"))
    assert run_statements(path, "create table frames(number)") == []
    cluster.hold_path(path, "tokyo")
    time.sleep(2)
    reader = sqlite3.connect(path, isolation_level=None)
    reader.execute("select * from frames").fetchall()  # A later read of the schema would be a transaction of its own.
    fail_unlink = UNLINK_TYPE(lambda _: libc.close(-1))
    set_unlink_hook(fail_unlink)
    print("insert:", run_statements(path, "insert into frames values (1)") or "committed")
    set_unlink_hook(None)
    assert os.path.exists(f"{path}-journal")
    needs_cut = not IS_CONTROL

    @OPEN_TYPE
    def cut_and_open(opened_path, flags, mode):
        nonlocal needs_cut
        if needs_cut and opened_path.endswith(b"-journal"):
            needs_cut = False
            cluster.cut_link()
            time.sleep(6)
        return libc.open(opened_path, flags, mode)

    set_system_call_hook(b"open", cut_and_open)
    rows_in_cut = []
    with contextlib.closing(reader), contextlib.suppress(sqlite3.OperationalError):
        rows_in_cut = reader.execute("select * from frames").fetchall()
    set_system_call_hook(b"open", None)
    assert not needs_cut
    cluster.heal_link()
    time.sleep(5)
    report_result(rows_in_cut == [], "rows read in the cut", rows_in_cut, "an error or none")
    rows = run_statements(path, "select * from frames")
    report_result(rows == [], "rows after the heal", rows, [])


run_check(check_sqlite)
