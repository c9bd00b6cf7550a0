"""On a mount in its own PID namespace, one refused stat makes all later SQLite transactions over attached databases fail, also after the heal.

Another process must have a WAL database open. All callers are thread 0, whose refusal no write clears. With --control, no stat is refused.
"""
import sqlite3
from known_common import *


def check_sqlite(cluster):
    cluster.start_sites(rtt="40ms")
    mount = cluster.mount_in_pid_namespace("tokyo")
    main_path, attached_path, cache_path, remote_path = [cluster.get_path(mount, cluster.create_file(name, b"", owner))
                                                         for name, owner in {"queue": "tokyo", "done": "tokyo", "cache": "tokyo", "remote": "vancouver"}.items()]
    for path in (main_path, attached_path):
        cluster.run_command("sqlite3", path, "create table frames(number)")
    cache = sqlite3.connect(cache_path, isolation_level=None)
    cache.executescript("pragma journal_mode=wal; create table settings(name)")
    cluster.cut_link()
    time.sleep(5)
    if not IS_CONTROL:
        assert cluster.run_command("stat", remote_path, check=False).returncode != 0, "the stat was not refused"
    cluster.heal_link()
    time.sleep(10)
    transaction = f"attach '{attached_path}' as done; begin; insert into main.frames values (1); insert into done.frames values (1); commit"
    for description, statements in (("transaction", transaction), ("query", "select * from frames"), ("second transaction", transaction)):
        result = cluster.run_command("sqlite3", main_path, statements, check=False)
        report_result(result.returncode == 0, f"{description} of a new process after the heal", result.stderr.strip() or "success", "success")


run_check(check_sqlite)
