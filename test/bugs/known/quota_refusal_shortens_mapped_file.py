"""A program extends a file by writes, to learn of a lack of space, and maps it. A quota then discards those writes, and the mapping gives SIGBUS.

SQLite does that with the -shm file of a database in WAL mode, also for a reader. Control: the quota is not reached.
"""
from known_common import *

CREATE = """import os, sqlite3, sys
connection = sqlite3.connect(sys.argv[1])
connection.executescript('pragma journal_mode=wal; create table t(x); insert into t values(1)')
os._exit(0)
"""
READ = """import sqlite3, subprocess, sys, time
connection = sqlite3.connect(sys.argv[1])
for _ in range(3):
    connection.execute('select * from t').fetchall()
    subprocess.run(['sqlite3', sys.argv[1], 'select * from t'])
    time.sleep(1)
"""


def check_reader(cluster):
    cluster.start_sites(site_count=1)
    directory = cluster.get_path("vancouver-1", "show")
    os.mkdir(directory)
    cluster.run_command(sys.executable, "-c", CREATE, f"{directory}/shots.db")
    cluster.run_roamfs("quota", "set", directory, "--bytes", "1GiB" if IS_CONTROL else "1KiB")
    time.sleep(6)
    status = cluster.run_command(sys.executable, "-c", READ, f"{directory}/shots.db", check=False).returncode
    report_result(status >= 0, "exit status of the reader", status, "no signal")


run_check(check_reader)
