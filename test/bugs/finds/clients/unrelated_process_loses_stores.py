"""A process without any lock must keep its stores into a file on which nobody has a lock (docs/posix.md, Lost locks).

Another process of its mount has mapped that file too, and loses its lock on a mapped file of the same directory. --control leaves the crash out.
"""
import signal
import subprocess
import sys
import time

from clients_common import IS_CONTROL, check_equal, require_condition, run_check

RUNNER_SOURCE = """
import errno, fcntl, mmap, os, sys
os.chdir(sys.argv[1])
for line in sys.stdin:
    try:
        exec(line)
        print("ok", flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""
MAP_INDEX = "index = os.open('index', os.O_RDWR); index_mapping = mmap.mmap(index, 0); index_mapping[0]; "
MAP_DATA = "data = os.open('data', os.O_RDWR); os.pread(data, 3, 0); mapping = mmap.mmap(data, 0); mapping[0]"


def check_stores(simulation):
    def start_runner(mount):
        child = simulation.start_child([sys.executable, "-c", RUNNER_SOURCE, mount.path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        def run_statement(statement):
            print(statement, file=child.stdin, flush=True)
            return child.stdout.readline().strip()
        return run_statement

    healthy, crashing, third = (simulation.start_mount("vancouver-1", label) for label in ("healthy", "crashing", "third"))
    for name in ("index", "data"):
        (healthy.path / name).write_text("old")
    run_unrelated, run_holder, run_victim, run_successor = map(start_runner, (healthy, healthy, crashing, third))
    results = [run_unrelated(MAP_DATA), run_victim(MAP_INDEX + "fcntl.lockf(index, fcntl.LOCK_EX, 1, 120)"),
               run_holder(MAP_INDEX + "fcntl.lockf(index, fcntl.LOCK_SH, 1, 128); " + MAP_DATA)]
    if IS_CONTROL:
        run_victim("fcntl.lockf(index, fcntl.LOCK_UN)")
    else:
        crashing.send_signal(signal.SIGKILL)
    time.sleep(4)
    results.append(run_successor("fcntl.lockf(os.open('index', os.O_RDWR), fcntl.LOCK_EX, 1, 120)"))
    require_condition(set(results) == {"ok"}, f"the set-up gave {results}")
    print("the holder's read of index:", run_holder("os.pread(index, 1, 0)"))
    check_equal("store and msync of the process without locks", run_unrelated("mapping[:] = b'new'; mapping.flush()"), "ok")
    check_equal("content on another mount", (third.path / "data").read_bytes(), b"new")


run_check(check_stores, sites=("vancouver",), timeout_seconds=110)
