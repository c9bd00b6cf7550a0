#!/usr/bin/env python3
"""G18, X8: after one process has lost a lock, another process's first utime or truncate of that path gives EIO.

The calls begin 6 s after the mount has resumed. --control leaves the pause out. The calls are utime, truncate and ftruncate, and the holder's
own truncate must still fail. With --open, the call is a truncate by a process that has another descriptor of the file.
"""
import fcntl
import multiprocessing
import sys
from history_common import *

CALLS = {"truncate": lambda path, _: os.truncate(path, 3)}
OPEN_NAME = "truncate"
if "--open" not in sys.argv:
    CALLS |= {"utime": lambda path, _: os.utime(path), "ftruncate": lambda _, descriptor: os.ftruncate(descriptor, 3), "own truncate": CALLS["truncate"]}
    OPEN_NAME = "ftruncate"
HOLDER = "import fcntl, sys; files = [open(path) for path in sys.argv[1:]]; [fcntl.flock(file, fcntl.LOCK_EX) for file in files]; print(flush=True); sys.stdin.read()"


def take_locks(simulation, directory, is_control):
    if not is_control:
        simulation.run_sim("mount", "pause", "tokyo-1")
    for contender in [subprocess.Popen(["flock", "--nonblock", directory / name, "true"]) for name in CALLS]:
        contender.wait()
    if not is_control:
        simulation.run_sim("mount", "resume", "tokyo-1")


def check_unrelated_calls(simulation, is_control):
    vancouver, tokyo = (Path(simulation.get_mount_point(mount)) for mount in ("vancouver-1", "tokyo-1"))
    for name in CALLS:
        (vancouver / name).write_bytes(b"content")
    fault_pool = multiprocessing.Pool(1)  # A later child would close its inherited descriptors, which waits for the paused mount.
    with subprocess.Popen([sys.executable, "-c", HOLDER, *(tokyo / name for name in CALLS if name != "own truncate")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as holder:
        holder.stdout.readline()
        open_descriptor = os.open(tokyo / OPEN_NAME, os.O_WRONLY)
        if "own truncate" in CALLS:
            fcntl.flock(os.open(tokyo / "own truncate", os.O_RDONLY), fcntl.LOCK_EX)
        fault_pool.apply(take_locks, (simulation, vancouver, is_control))
        time.sleep(6)
        results = []
        for name, function in CALLS.items():
            try:
                error_name = function(tokyo / name, open_descriptor)
            except OSError as error:
                error_name = errno.errorcode[error.errno]
            results.append(report_result(f"error of {name}", error_name, "EIO" if name == "own truncate" and not is_control else None))
    return all(results)


run_reproduction(check_unrelated_calls, node_counts=(3, 3), mounts_per_site=1)
