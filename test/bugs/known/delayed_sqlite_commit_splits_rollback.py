"""A delayed removal of SQLite's super-journal takes effect after another site has rolled one of its two databases back.

The other database then counts as committed. Tokyo commits, london owns the directory, and vancouver the files. A cut stalls the removal
on its way to london, and tokyo is paused before it can withdraw it. The VFS hook only times those faults.
Control: vancouver opens the databases only after the heal.
"""
from sqlite_common import *


def check_sqlite(cluster):
    cluster.start_sites(site_count=3)
    for link in ("vancouver", "tokyo"), ("vancouver", "london"), ("tokyo", "london"):
        cluster.run_sim("link", *link, "--rtt", "4ms")
    names = [cluster.create_file(name, b"", "london") for name in ("queue", "done")]
    local, remote = ([cluster.get_path(mount, name) for name in names] for mount in ("vancouver-1", "tokyo-1"))
    for path in local:
        cluster.hold_path(path, "vancouver")
    assert run_statements(local[0], "create table frames(number)") == []
    assert run_statements(local[1], "create table frames(number)", "insert into frames values (1)") == []
    pids = [process["pid"] for kind in ("nodes", "mounts") for name, process in cluster.get_processes(kind).items() if name.startswith("tokyo-")]

    def signal_tokyo(number):
        for pid in pids:
            os.kill(pid, number)

    def read_during_pause():
        signal_tokyo(signal.SIGSTOP)
        if not IS_CONTROL:  # A journal has the absolute path of its super-journal, so both sites need the same mount point.
            cluster.run_command("unshare", "--mount", "sh", "-c",
                                'mount --no-canonicalize --bind "$0" "$1" && sqlite3 -cmd ".timeout 20000" "$2" "select * from frames"',
                                cluster.get_path("vancouver-1"), cluster.get_path("tokyo-1"), remote[0])
        cluster.heal_link()
        time.sleep(4)
        signal_tokyo(signal.SIGCONT)

    reader = threading.Timer(0.5, read_during_pause)

    @UNLINK_TYPE
    def delay_unlink(path):
        if b"-mj" in path and reader.ident is None:
            cluster.hold_path(path, "vancouver")
            os.stat(path)
            cluster.run_sim("link", "tokyo", "london", "--down")
            reader.start()
        return libc.unlink(path)

    set_unlink_hook(delay_unlink)
    error = run_statements(remote[0], f"attach '{remote[1]}' as done", "begin",
                           "insert into main.frames select * from done.frames", "delete from done.frames", "commit")
    reader.join()
    time.sleep(3)
    rows = [run_statements(path, "select * from frames") for path in local]
    assert all(isinstance(result, list) for result in rows), rows
    report_result(rows == [[(1,)], []] or bool(error) and rows == [[], [(1,)]], f"rows of the two databases after {error or 'the commit'}", rows,
                  "the saved row in exactly one")


run_check(check_sqlite)
