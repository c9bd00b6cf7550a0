#!/usr/bin/env python3
"""Busy shots that are split between two sites return by docs/backup.md, after one of these is lost and --keep has elapsed.

Each shot has frames, an SQLite database and a Git repository, each at a random site. Every save before the recovery point that
`status` has last reported must return. The optional argument is the seed.
"""
import datetime
import random
import re
import sqlite3
import threading

from backup_common import *

SEED = int(next((argument for argument in sys.argv[1:] if argument.isdigit()), 1))
SITES, SHOT_COUNT = ("tokyo", "london"), 3
GIT = ("git", "-c", "user.name=a", "-c", "user.email=a@example.com", "-c", "safe.directory=*", "-c", "core.fsync=all")


def save_frame(path, number):
    write_file(f"{path}/{number}.tmp", b"%08d" % number * 10_000)
    os.rename(f"{path}/{number}.tmp", f"{path}/{number}")


def save_row(path, number):
    with contextlib.closing(sqlite3.connect(f"{path}/notes.db")) as connection, connection:
        connection.execute("CREATE TABLE IF NOT EXISTS notes(number)")
        connection.execute("INSERT INTO notes VALUES (?)", (number,))


def save_commit(path, number):
    for arguments in (["init", "-q"], ["commit", "-q", "--allow-empty", "-m", number], ["pack-refs", "--all"])[number > 0:2 + number % 2]:
        require_success(run_program(*GIT, "-C", path, *arguments))


def list_frames(path):
    return {int(name) for name in os.listdir(path) if name.isdigit() and read_file(f"{path}/{name}") == b"%08d" % int(name) * 10_000}


def list_rows(path):
    with contextlib.closing(sqlite3.connect(f"{path}/notes.db")) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return {number for number, in connection.execute("SELECT number FROM notes")}


def list_commits(path):
    return {int(line) for line in require_success(run_program(*GIT, "-C", path, "log", "--format=%s")).split()}


WORKLOADS = {"frames": (save_frame, list_frames), "database": (save_row, list_rows), "repository": (save_commit, list_commits)}


def run_drill(simulation):
    generator, is_stopped, save_times, writers = random.Random(SEED), threading.Event(), {}, []
    lost_site, remaining = generator.choice(SITES), simulation.get_mount_path("vancouver")

    def keep_saving(save, path, times):
        with contextlib.suppress(OSError, sqlite3.Error, SetupError):
            while not is_stopped.wait(0.3):
                save(path, len(times))
                times.append(time.time())

    for index in range(SHOT_COUNT):
        owner = generator.choice(SITES)
        shot = f"{simulation.get_mount_path(owner)}/shot{index}"
        snapshots = f"{simulation.get_mount_path(generator.choice(SITES))}/snapshots{index}"
        os.mkdir(shot)
        os.mkdir(snapshots)
        require_roamfs("hold", shot, "--at", owner)
        for name, (save, _) in WORKLOADS.items():
            site = generator.choice(SITES)
            path = f"{simulation.get_mount_path(site)}/shot{index}/{name}"
            os.mkdir(path)
            require_roamfs("hold", path, "--at", site)
            writers.append(threading.Thread(target=keep_saving, args=(save, path, save_times.setdefault((index, name), [])), daemon=True))
            writers[-1].start()
        wait_until(lambda: all(save_times[index, name] for name in WORKLOADS), "each workload has saved")
        require_roamfs("protect", shot, "--every", "10s", "--keep", "20s", "--into", f"{os.path.dirname(shot)}/snapshots{index}", "--copy-at", "vancouver")
    time.sleep(generator.uniform(15, 30))
    recovery_points = [wait_until(lambda: simulation.get_protection(f"/shot{index}").get("recovery_point"), "a recovery point") for index in range(SHOT_COUNT)]
    simulation.run_command("site", "destroy", lost_site)
    time.sleep(45)
    output = simulation.recover_from_loss(lost_site, "vancouver", is_destroyed=True)
    time.sleep(35)
    is_stopped.set()
    for writer in writers:
        writer.join(20)
    for protection in simulation.list_protections():
        print("status:", protection)
    for index, recovery_point in enumerate(recovery_points):
        snapshot, = re.findall(rf'^last whole snapshot before the loss: "(.*-shot{index}(?:-[0-9a-f]+)?)"$', output, re.MULTILINE)
        shot = f"{remaining}/shot{index}"
        if run_roamfs("restore", remaining + snapshot, shot).returncode != 0:
            require_roamfs("protect", shot, "--clear")
            os.rename(shot, f"{shot}-survivors")
            snapshot = re.sub(rf"^/shot{index}/", f"/shot{index}-survivors/", snapshot)
            require_roamfs("restore", remaining + snapshot, shot)
        limit = datetime.datetime.fromisoformat(recovery_point[:19] + "+00:00").timestamp()
        for name, (_, list_saves) in WORKLOADS.items():
            expected = {number for number, save_time in enumerate(save_times[index, name]) if save_time < limit}
            report_result(f"shot{index}/{name}: missing of {len(expected)} saves", sorted(expected - list_saves(f"{shot}/{name}")), [])
    report_result("exit status of fsck", run_roamfs("fsck", remaining).returncode, 0)


run_script(run_drill, "--sites", 3, "--shards", 4)
