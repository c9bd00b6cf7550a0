"""As known/delayed_sqlite_commit_splits_rollback, but another user rolls back, on a root-squashed mount.

The owner rejects the empty change of fenceSuperJournal, because that user neither owns nor may write the super-journal (mode 0644).
The mount ignores that error. Control: the same user's mount has no root squash.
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
    for path in local:
        os.chmod(path, 0o666)
        os.chmod(os.path.dirname(path), 0o777)
    os.chmod(cluster.get_path(""), 0o755)
    private, certificate, mount_point = f"{cluster.directory}/private", f"{cluster.directory}/reader.pem", cluster.get_path("reader")
    cluster.run_roamfs("cert", "issue", "--cluster", f"{private}/admin.toml", "--authority", f"{private}/authority.pem", "--role", "mount",
                       "--site", "vancouver", "--name", "reader", "--out", certificate, *([] if IS_CONTROL else ["--root-squash"]))
    os.mkdir(mount_point)
    command = [PROGRAM, "mount", "--cluster", f"{private}/mount-vancouver-1.toml", "--cert", certificate, mount_point]
    cluster.executor.submit(spawn_process, command, f"{cluster.directory}/logs/mount-reader.log").result()
    assert wait_until(lambda: mount_point in list_mount_points(cluster.directory), 20), "mount reader did not start"
    pids = [process["pid"] for kind in ("nodes", "mounts") for name, process in cluster.get_processes(kind).items() if name.startswith("tokyo-")]

    def signal_tokyo(number):
        for pid in pids:
            os.kill(pid, number)

    def read_during_pause():
        signal_tokyo(signal.SIGSTOP)
        # A journal has the absolute path of its super-journal, so both sites need the same mount point.
        results.append(cluster.run_command(
            "unshare", "--mount", "sh", "-c", 'mount --no-canonicalize --bind "$0" "$1" && setpriv --reuid 1001 --regid 1001 --clear-groups '
            'sqlite3 -init /dev/null -cmd ".timeout 20000" "$2" "select * from frames"', mount_point, cluster.get_path("tokyo-1"), remote[0], check=False))
        cluster.heal_link()
        time.sleep(4)
        signal_tokyo(signal.SIGCONT)

    results = []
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
    assert results[0].returncode == 0, results
    time.sleep(3)
    rows = [run_statements(path, "select * from frames") for path in local]
    assert all(isinstance(result, list) for result in rows), rows
    report_result(rows == [[(1,)], []] or bool(error) and rows == [[], [(1,)]], f"rows of the two databases after {error or 'the commit'}", rows,
                  "the saved row in exactly one")


run_check(check_sqlite)
