"""Long after a heal, SQLite gives "disk I/O error" in a thread that had one refusal, if its process keeps any database locked.

A cut interrupts a transaction over two databases, and leaves a journal that names a super-journal. The process also has a WAL database open,
whose shared lock is permanent. With --control, that database is closed. The VFS hook only times the cut.
With --cut-first, the cut precedes the super-journal's removal, which requires both locks. The transaction is then rolled back.
"""
from sqlite_common import *

CUTS_FIRST = "--cut-first" in sys.argv
EXPECTED_ROWS = [] if CUTS_FIRST else [(1,)]


def check_sqlite(cluster):
    cluster.start_sites(rtt="40ms")
    main_path, attached_path, cache_path = [cluster.get_path("tokyo-1", cluster.create_file(name, b"", owner))
                                            for name, owner in {"queue": "tokyo", "done": "vancouver", "cache": "tokyo"}.items()]
    for path in (main_path, attached_path):
        assert run_statements(path, "create table frames(number)") == []
    cache = sqlite3.connect(cache_path, isolation_level=None)
    cache.executescript("pragma journal_mode=wal; create table settings(name)")
    if IS_CONTROL:
        cache.close()

    @UNLINK_TYPE
    def unlink_and_cut(journal_path):
        result = None if CUTS_FIRST else libc.unlink(journal_path)
        if b"-mj" in journal_path:
            cluster.cut_link()
            time.sleep(6)
        return libc.unlink(journal_path) if CUTS_FIRST else result

    set_unlink_hook(unlink_and_cut)
    print("transaction:", run_statements(main_path, f"attach '{attached_path}' as done", "begin", "insert into main.frames values (1)",
                                         "insert into done.frames values (1)", "commit") or "committed")
    set_unlink_hook(None)
    print("query in the cut:", run_statements(attached_path, "select * from frames"))
    cluster.heal_link()
    for seconds in (10, 20, 30):
        time.sleep(10)
        rows = run_statements(attached_path, "select * from frames")
        report_result(rows == EXPECTED_ROWS, f"query on a new connection {seconds} s after the heal", rows, EXPECTED_ROWS)
    rows = run_statements(main_path, "select * from frames")
    report_result(rows == EXPECTED_ROWS, "rows of the main database", rows, EXPECTED_ROWS)


run_check(check_sqlite)
