"""With --on-unreachable=wait, each kind of read waits through a cut and returns the current result, also through Samba.

Meanwhile the site's own files in the same directories work, signals with a handler end no wait, and SIGKILL ends one.
In a second cut, SIGTERM stops the mount and ends its waiting call. With --control, there is no cut.
"""
import os
import signal
import subprocess
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command
from restart_common import terminate_mount
from smb2_client import start_samba_server

PRELUDE = """
import mmap, os, signal, sys, threading
sys.path.insert(0, sys.argv[1])
from smb2_queries import QuerySession
session = QuerySession(int(sys.argv[2])) if "session" in sys.argv[3] else None
descriptor = os.open("shot/opened", os.O_RDONLY)
directory = os.open("shot/listed", os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
signal.signal(signal.SIGALRM, lambda *_: None)
print(flush=True)
sys.stdin.readline()
if not session:
    signal.setitimer(signal.ITIMER_REAL, 0.05, 0.05)
print(repr(eval(sys.argv[3])), end="")
signal.setitimer(signal.ITIMER_REAL, 0)
"""
# Vancouver changes each result during the cut. Tokyo owns shot, and only has a path pin of the root.
CALLS = {
    "os.stat('shot/remote').st_size": 3, "open('shot/remote').read()": "new", "os.path.exists('shot/removed/file')": False,
    "os.fstat(os.open('shot/remote', os.O_PATH | os.O_NOFOLLOW)).st_size": 3, "os.read(os.open('shot/remote', os.O_RDWR | os.O_CREAT), 9)": b"new",
    "os.access('shot/listed/new', os.R_OK)": True, "os.readlink('shot/listed/link')": "new", "os.getxattr('shot/remote', 'user.state')": b"new",
    "sorted(os.listdir('shot/listed'))": ["link", "new"], "sorted(os.listdir(directory))": ["link", "new"], "'created' in os.listdir('.')": True,
    "os.path.exists('created')": True, "os.pread(descriptor, 3, 0)": b"new", "mapping[:3]": b"new", "os.fstat(descriptor).st_size": 3 << 20,
    "len(os.pread(descriptor, 4 << 20, 0))": 3 << 20, "os.unlink('shot/unlinked')": None,
    "session.create_file('shot/listed/new')[0]": "SUCCESS", "'new' in session.list_names(session.open_directory('shot/listed'))[1]": True,
}
KILLED_CALLS = ["os.stat('shot/remote')", "os.listdir('.')", "os.listdir(directory)", "os.pread(descriptor, 3, 0)", "mapping[1 << 19]"]
OWN_WORK = "echo saved >shot/saved && mv shot/saved shot/own/saved && mkdir shot/new && df . && find shot/own && ls shot && cat unused/file shot/own/saved"


def start_callers(simulation, root, port, calls):
    """Return the process of each call, once it has opened its files."""
    callers = {}
    for call in calls:
        command = [sys.executable, "-B", "-c", PRELUDE, os.path.dirname(os.path.abspath(__file__)), str(port), call]
        callers[call] = subprocess.Popen(command, cwd=root, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        simulation.cleanup.callback(callers[call].kill)
    for caller in callers.values():
        caller.stdout.readline()
    return callers


def wait_for_exit(process, timeout_seconds):
    try:
        return process.wait(timeout_seconds)
    except subprocess.TimeoutExpired:
        return "blocked"


def create_tree(owner_root, root):
    run_command("sh", "-c", "mkdir -p shot/own shot/listed shot/removed unused; touch shot/remote shot/unlinked shot/removed/file unused/file;"
                "head -c 1M /dev/zero >shot/opened", cwd=owner_root)
    for name in "shot", "unused":
        run_command(PROGRAM, "move", root / name, "--to", "tokyo", "--wait")
        run_command(PROGRAM, "hold", root / name, "--at", "tokyo")
    for name in "remote", "unlinked", "opened", "listed", "removed":
        run_command(PROGRAM, "hold", owner_root / "shot" / name, "--at", "vancouver")


def check_waits(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    owner_root, root = simulation.get_mount_path("vancouver"), simulation.get_mount_path("tokyo")
    create_tree(owner_root, root)
    port = start_samba_server(simulation, "tokyo")
    callers, victims = start_callers(simulation, root, port, CALLS), start_callers(simulation, root, port, [] if IS_CONTROL else KILLED_CALLS)
    remote, opened, listed, removed = (os.open(owner_root / "shot" / name, flags) for name, flags in (
        ("remote", os.O_WRONLY), ("opened", os.O_WRONLY), ("listed", os.O_RDONLY), ("removed", os.O_RDONLY)))
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
    os.write(remote, b"new")
    os.setxattr(remote, "user.state", b"new")
    os.write(opened, b"new" * (1 << 20))
    os.close(os.open("new", os.O_CREAT, dir_fd=listed))
    os.symlink("new", "link", dir_fd=listed)
    os.unlink("file", dir_fd=removed)
    (owner_root / "created").touch()
    for descriptor in remote, opened, listed, removed:
        os.close(descriptor)
    for process in *callers.values(), *victims.values():
        process.stdin.close()
    if not IS_CONTROL:
        time.sleep(7)
        ended = {call: process.stdout.read()[-200:] for call, process in [*callers.items(), *victims.items()] if process.poll() is not None}
        report_check(not ended, "calls that have ended in the cut", ended, {})
    status = wait_for_exit(subprocess.Popen(["sh", "-c", OWN_WORK], cwd=root, stdout=subprocess.DEVNULL), 4)
    report_check(status == 0, "status of the work on the site's own files", status, 0)
    for call, victim in victims.items():
        victim.kill()
        status = wait_for_exit(victim, 4)
        report_check(status == -signal.SIGKILL, f"status of {call} after SIGKILL", status, -signal.SIGKILL)
    simulation.run_sim("heal")
    for call, expected in CALLS.items():
        actual = "blocked" if wait_for_exit(callers[call], 20) == "blocked" else callers[call].stdout.read()[-200:]
        report_check(actual == repr(expected), call, actual, repr(expected))
    if not IS_CONTROL:
        check_termination(simulation, root, port)


def check_termination(simulation, root, port):
    callers = start_callers(simulation, root, port, KILLED_CALLS)
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(4)
    for caller in callers.values():
        caller.stdin.close()
    time.sleep(2)
    terminate_mount(simulation, "tokyo-1")
    for call, caller in callers.items():
        status = wait_for_exit(caller, 4)
        report_check(status not in (0, "blocked"), f"status of {call} after SIGTERM of the mount", status, "an error")


run_check(check_waits, "--sites", "2", "--shards", "4", "--on-unreachable=wait")
