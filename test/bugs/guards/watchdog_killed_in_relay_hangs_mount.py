#!/usr/bin/env python3
"""A mount hangs after it has resumed from a pause, if its watchdog was killed while it relayed write-backs (G28).

Other mounts cannot read the file either. With --stop, the watchdog is paused instead, and with --control it gets no signal.
"""
import contextlib, glob, subprocess
from guards_common import *

ROUND_COUNT, LENGTH, TIMEOUT_SECONDS = 6, 32 << 20, 30
STORER_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping[:] = b"s" * len(mapping)
print(flush=True), input()
mapping.flush()
"""


def find_watchdog(mount_pid):
    child_pids = []
    for path in glob.glob(f"/proc/{mount_pid}/task/*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # The thread has exited.
            child_pids += read_file(path).split()
    return int(child_pids[0])


def get_read_bytes(pid):
    return int(read_file(f"/proc/{pid}/io").split()[1])


def test_relay(simulation):
    other_mount_point = simulation.get_mount_point("vancouver-1")
    for index in range(ROUND_COUNT):
        write_file(f"{other_mount_point}/{index}", b"o" * LENGTH)
        mount_point = simulation.start_mount(f"mount{index}", "vancouver")
        mount = simulation.mount_processes[-1][0]
        watchdog_pid = find_watchdog(mount.pid)
        storer = subprocess.Popen([sys.executable, "-c", STORER_SOURCE, f"{mount_point}/{index}"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        storer.stdout.readline()
        read_bytes, deadline = get_read_bytes(watchdog_pid), time.monotonic() + 6
        mount.send_signal(signal.SIGSTOP)
        while get_read_bytes(watchdog_pid) < read_bytes + (1 << 20) and time.monotonic() < deadline:
            time.sleep(0.0002)
        relayed_bytes = get_read_bytes(watchdog_pid) - read_bytes
        if not IS_CONTROL:
            os.kill(watchdog_pid, signal.SIGSTOP if "--stop" in sys.argv else signal.SIGKILL)
        time.sleep(0.3)
        mount.send_signal(signal.SIGCONT)
        time.sleep(1)
        storer.stdin.write(b"\n"), storer.stdin.flush()
        try:
            outcome = f"exit status {storer.wait(TIMEOUT_SECONDS)}"
        except subprocess.TimeoutExpired:
            outcome = f"blocked in {read_file(f'/proc/{storer.pid}/wchan').decode()} after {TIMEOUT_SECONDS} s"
        report_result("blocked" not in outcome, f"msync after the watchdog had relayed {relayed_bytes} bytes", outcome, "a result")
        if outcome == "exit status 0":
            lost_count = read_file(f"{other_mount_point}/{index}").count(b"o")
            report_result(lost_count == 0, "old bytes after msync", lost_count, 0)
        elif "blocked" in outcome:
            print("the watchdog's threads wait in", [read_file(path).decode() for path in glob.glob(f"/proc/{watchdog_pid}/task/*/wchan")])
            for description, path in (("another mount's read of the file", f"{other_mount_point}/{index}"), ("this mount's listing", mount_point)):
                print(description, "exits with", subprocess.run(["timeout", "-s", "KILL", "12", "ls" if path == mount_point else "cksum", path], stdout=subprocess.DEVNULL).returncode)
            print(read_file(f"{simulation.directory}/mount{index}.log").decode()[-1200:])
        with contextlib.suppress(ProcessLookupError):
            os.kill(watchdog_pid, signal.SIGCONT)
        subprocess.run(["umount", "--force", "--lazy", mount_point])
        storer.wait(30)
        if "blocked" in outcome:
            break


run_test(test_relay, "--sites", "1")
