"""In a cut, a read-only SQLite connection on a mount with --cached-reads returns a row of a transaction that is rolled back after the heal.

The database is owned by tokyo; its directory and journal by vancouver. The cut begins just before the writer removes
its journal. A reader takes the refused stat of the journal for its absence. The VFS hook only times the cut.
Control: the directory is owned by tokyo too.
"""
import _sqlite3
import sqlite3
from known_common import *

UNLINK_TYPE = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)
SET_SYSTEM_CALL_TYPE = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p)
SET_SYSTEM_CALL_INDEX = 18  # Index of xSetSystemCall among the 64-bit words of sqlite3_vfs.


def set_unlink_hook(hook):
    library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
    vfs = library.sqlite3_vfs_find(None)
    assert SET_SYSTEM_CALL_TYPE(vfs[SET_SYSTEM_CALL_INDEX])(vfs, b"unlink", hook) == 0, "xSetSystemCall failed"


def run_statement(path, statement):
    """Return the rows of statement on a new connection, or the error text."""
    try:
        with contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=10)) as connection:
            return connection.execute(statement).fetchall()
    except sqlite3.Error as error:
        return f"error: {error}"


def check_sqlite(cluster):
    cluster.start_sites("--cached-reads", rtt="40ms")
    relative_path = cluster.create_file("database", b"", "tokyo" if IS_CONTROL else "vancouver")
    path = cluster.get_path("tokyo-1", relative_path)
    assert run_statement(path, "create table frames(number)") == []
    cluster.hold_path(path, "tokyo")
    time.sleep(2)

    reader = sqlite3.connect(f"file:{path}?mode=ro", uri=True, isolation_level=None, timeout=10)
    assert reader.execute("select * from frames").fetchall() == []

    @UNLINK_TYPE
    def cut_and_unlink(journal_path):
        cluster.cut_link()
        time.sleep(6)
        return libc.unlink(journal_path)

    set_unlink_hook(cut_and_unlink)
    print("insert:", run_statement(path, "insert into frames values (1)") or "committed")
    set_unlink_hook(None)
    with open(path, "rb") as file:  # Any reader of the file, such as a backup, fills the page cache.
        file.read()
    try:
        rows_in_cut = reader.execute("select * from frames").fetchall()
    except sqlite3.Error as error:
        rows_in_cut = f"error: {error}"
    reader.close()
    cluster.heal_link()
    time.sleep(5)
    rows_after_heal = run_statement(path, "select * from frames")
    assert isinstance(rows_after_heal, list), rows_after_heal
    report_result(isinstance(rows_in_cut, str) or set(rows_in_cut) <= set(rows_after_heal), "rows read in the cut",
                  rows_in_cut, f"an error, or a subset of the rows after the heal, {rows_after_heal}")


run_check(check_sqlite)
