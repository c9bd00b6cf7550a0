"""A cut during the commit of an SQLite transaction over two databases leaves it applied in one and rolled back in the other.

The main database and the super-journal are in a directory of vancouver, and the attached database in one of tokyo. The cut begins just
before the writer at tokyo removes the super-journal. SQLite takes the refused stat of that file for its absence, which means "committed",
and deletes the attached database's journal without a rollback. The VFS hook only times the cut.
With --truncate, journals are truncated. With --reverse, the owners are exchanged, so the refused stat is that of the attached database's journal.
With --local, the database that tokyo would own is on a local disk. That stat then waits, so the link heals after CUT_SECONDS, and other calls must not wait.
With --timed, the transaction must also end within 5 s for each of its two refusals. With --untraceable, the mount cannot see the caller.
With --wait, the mounts have --on-unreachable=wait, so the calls of other processes on those paths would wait too.
Control: both directories are owned by vancouver.
"""
from sqlite_common import *

JOURNAL_MODE = "truncate" if "--truncate" in sys.argv else "delete"
CUT_SECONDS = 15
POLICY_FLAGS = ["--on-unreachable=wait"] if "--wait" in sys.argv else []


def check_sqlite(cluster):
    cluster.start_sites(*POLICY_FLAGS, rtt="40ms")
    owners = {"queue": "vancouver", "done": "vancouver" if IS_CONTROL else "tokyo"}
    if "--reverse" in sys.argv:
        owners = dict(zip(owners, reversed(owners.values())))
    mount = cluster.mount_in_pid_namespace("tokyo", *POLICY_FLAGS) if "--untraceable" in sys.argv else "tokyo-1"
    paths = [cluster.get_path(mount, cluster.create_file(name, b"", owner)) for name, owner in owners.items()]
    if "--local" in sys.argv:
        paths["--reverse" not in sys.argv] = f"{cluster.directory}/local.db"
    assert run_statements(paths[0], "create table frames(number)") == []
    assert run_statements(paths[1], "create table frames(number)", "insert into frames values (1)") == []

    is_cut, start_time = False, 0

    def heal_after_other_calls():
        for path in [] if POLICY_FLAGS else [paths[0], f"{paths[0]}-journal", *super_journals]:
            result = subprocess.run(["timeout", "5", "stat", path], capture_output=True)
            report_result(result.returncode != 124, "exit status of another process's stat", result.returncode, "no timeout")
        cluster.heal_link()

    super_journals, healer = [], threading.Timer(CUT_SECONDS, heal_after_other_calls)

    @UNLINK_TYPE
    def cut_and_unlink(journal_path):
        nonlocal is_cut, start_time
        if b"-mj" in journal_path and not is_cut:
            is_cut = True
            cluster.cut_link()
            time.sleep(6)
            start_time = time.monotonic()
            super_journals.append(journal_path)
            if "--local" in sys.argv or POLICY_FLAGS:
                healer.start()
            if "--reverse" in sys.argv:  # The commit fails before it removes the super-journal, as if the last fsync had been refused.
                return libc.close(-1)
        return libc.unlink(journal_path)

    set_unlink_hook(cut_and_unlink)
    print("transaction:", run_statements(paths[0], f"attach '{paths[1]}' as done", f"pragma journal_mode={JOURNAL_MODE}", "begin",
                                         "insert into main.frames select * from done.frames", "delete from done.frames", "commit") or "committed")
    set_unlink_hook(None)
    if "--timed" in sys.argv:
        seconds = round(time.monotonic() - start_time)
        report_result(seconds <= 10, "seconds of the refused removal and the rollback", seconds, "at most 10")
    if healer.is_alive():
        healer.join()
    print("attached database in the cut:", run_statements(paths[1], "select * from frames"))
    cluster.heal_link()
    time.sleep(5)
    rows = [run_statements(path, "select * from frames") for path in paths]
    assert all(isinstance(result, list) for result in rows), rows
    report_result(rows[0] + rows[1] == [(1,)], "rows of the two databases after the heal", rows, "the saved row in exactly one")


run_check(check_sqlite)
