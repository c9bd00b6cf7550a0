#!/usr/bin/env python3
"""After one cut, a thread gets "disk I/O error" from each new connection to its SQLite database for good (G18, X23).

Each of six tokyo processes opens its own database at vancouver for one SELECT after another. The link is cut for 6 s and healed.
A process whose shared lock met the cut never reads that database again, although a new process does.
With --control, the link is not cut.
"""
import contextlib, multiprocessing, os, sqlite3, time
from history_common import report_result, run_reproduction

READER_COUNT, CUT_SECONDS, RECOVERY_SECONDS = 6, 6, int(os.environ.get("RECOVERY_SECONDS", 20))


def run_query(path):
    try:
        with contextlib.closing(sqlite3.connect(path)) as database:
            return database.execute("SELECT value FROM rows").fetchone()[0]
    except sqlite3.Error as error:
        return str(error)


def run_reader(path, start_delay, is_stopped, results):
    time.sleep(start_delay)
    while not is_stopped.is_set():
        run_query(path)
        time.sleep(0.02)
    results.put((path, run_query(path)))


def check_promise(simulation, is_control):
    directory = f"{simulation.get_mount_point('vancouver-1')}/databases"
    os.mkdir(directory)
    for index in range(READER_COUNT):
        with contextlib.closing(sqlite3.connect(f"{directory}/{index}")) as database:
            database.executescript("CREATE TABLE rows (value); INSERT INTO rows VALUES ('saved')")
    simulation.run_roamfs("hold", directory, "--at", "vancouver").check_returncode()
    is_stopped, results = multiprocessing.Event(), multiprocessing.Queue()
    for index in range(READER_COUNT):
        path = f"{simulation.get_mount_point('tokyo-1')}/databases/{index}"
        multiprocessing.Process(target=run_reader, args=(path, index * 0.11, is_stopped, results), daemon=True).start()
    time.sleep(4)
    if not is_control:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(CUT_SECONDS)
        simulation.run_sim("heal")
    time.sleep(RECOVERY_SECONDS)
    is_stopped.set()
    return all([report_result(f"query of reader {os.path.basename(path)} after {RECOVERY_SECONDS} s (another process gets {run_query(path)!r})", result, "saved")
                for path, result in sorted(results.get(timeout=30) for _ in range(READER_COUNT))])


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, rtt_ms=150)
