"""A commit that SQLite has confirmed in WAL mode must survive a fault of its mount at any instant (B2, bug 873).

In each of ROUND_COUNT rounds, a connection at tokyo commits without a pause until its mount is killed, and one at vancouver commits every 3 s.
With --cut, it is cut off instead. With --normal, synchronous is NORMAL instead of FULL. --control leaves the faults out.
"""
import random
import signal
import sqlite3
import subprocess
import sys
import time

from clients_common import IS_CONTROL, check_equal, run_check

ROUND_COUNT = 8
WRITER_SOURCE = """
import os, sqlite3, sys, time
connection = sqlite3.connect(sys.argv[1], timeout=10, isolation_level=None)
connection.execute("PRAGMA synchronous = " + sys.argv[2])
while True:
    name = os.urandom(8).hex()
    connection.execute("INSERT INTO frames VALUES (?, randomblob(2000))", (name,))
    print(name, flush=True)
    time.sleep(float(sys.argv[3]))
"""


def check_commits(simulation):
    def start_writer(name, pause):
        arguments = [name, "NORMAL" if "--normal" in sys.argv else "FULL", pause]
        return simulation.start_child([sys.executable, "-c", WRITER_SOURCE, *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def stop_writer(child):
        child.kill()
        confirmed.extend(child.communicate()[0].split())

    path, confirmed, mount = simulation.get_mount_path("vancouver-1") / "shots/shots.db", [], None
    path.parent.mkdir()
    setup = sqlite3.connect(path)
    setup.executescript("PRAGMA journal_mode = WAL; CREATE TABLE frames (name TEXT, content BLOB)")
    setup.close()
    simulation.hold_tree(path.parent, "vancouver")
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "2ms")
    for round_index in range(ROUND_COUNT):
        mount = mount or simulation.start_mount("tokyo-1", f"studio-{round_index}")
        survivor = start_writer(path, "3")
        confirmed.extend(survivor.stdout.readline().split())
        victim = start_writer(mount.path / "shots/shots.db", "0")
        confirmed.extend(victim.stdout.readline().split())
        time.sleep(random.uniform(0.2, 0.7))
        if IS_CONTROL:
            pass
        elif "--cut" in sys.argv:
            simulation.run_sim("partition", "vancouver", "tokyo")
        else:
            mount.send_signal(signal.SIGKILL)
            mount = None
        time.sleep(6)
        simulation.run_sim("heal")
        for child in (victim, survivor):
            stop_writer(child)
    connection = sqlite3.connect(path, timeout=30)
    stored = {name for name, in connection.execute("SELECT name FROM frames")}
    check_equal("integrity_check", connection.execute("PRAGMA integrity_check").fetchall(), [("ok",)])
    check_equal(f"missing rows among {len(confirmed)} confirmed ones", [name for name in confirmed if name not in stored], [])


run_check(check_commits)
