"""Helpers of the scripts that interrupt an SQLite commit."""
import _sqlite3
import sqlite3
from known_common import *

UNLINK_TYPE = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)
SET_SYSTEM_CALL_TYPE = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p)
SET_SYSTEM_CALL_INDEX = 18  # Index of xSetSystemCall among the 64-bit words of sqlite3_vfs.


def set_system_call_hook(name, hook):
    library = ctypes.CDLL(getattr(_sqlite3, "__file__", None))
    library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
    vfs = library.sqlite3_vfs_find(None)
    assert SET_SYSTEM_CALL_TYPE(vfs[SET_SYSTEM_CALL_INDEX])(vfs, name, hook) == 0, "xSetSystemCall failed"


def set_unlink_hook(hook):
    set_system_call_hook(b"unlink", hook)


def run_statements(path, *statements):
    """Return the rows of the last of statements on a new connection, or the error text."""
    try:
        with contextlib.closing(sqlite3.connect(path, isolation_level=None, timeout=10)) as connection:
            return [connection.execute(statement).fetchall() for statement in statements][-1]
    except sqlite3.Error as error:
        return f"error: {error}"
