#!/usr/bin/env python3
"""G18, X8: after one process has lost a lock, another process's first utime or truncate of that path gives EIO.

The calls begin 6 s after the mount has resumed. --control leaves the pause out. The call is utime, or truncate with --truncate.
"""
import sys
from history_common import *

CALLS = {"truncate": lambda path: os.truncate(path, 3)} if "--truncate" in sys.argv else {"utime": os.utime}
HOLDER = "import fcntl, sys; files = [open(path) for path in sys.argv[1:]]; [fcntl.flock(file, fcntl.LOCK_EX) for file in files]; print(flush=True); sys.stdin.read()"


def check_unrelated_calls(simulation, is_control):
    vancouver, tokyo = (Path(simulation.get_mount_point(mount)) for mount in ("vancouver-1", "tokyo-1"))
    for name in CALLS:
        (vancouver / name).write_bytes(b"content")
    with subprocess.Popen([sys.executable, "-c", HOLDER, *(tokyo / name for name in CALLS)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as holder:
        holder.stdout.readline()
        if not is_control:
            simulation.run_sim("mount", "pause", "tokyo-1")
        for contender in [subprocess.Popen(["flock", "--nonblock", vancouver / name, "true"]) for name in CALLS]:
            contender.wait()
        if not is_control:
            simulation.run_sim("mount", "resume", "tokyo-1")
        time.sleep(6)
        results = []
        for name, function in CALLS.items():
            try:
                error_name = function(tokyo / name)
            except OSError as error:
                error_name = errno.errorcode[error.errno]
            results.append(report_result(f"error of {name}", error_name, None))
    return all(results)


run_reproduction(check_unrelated_calls, node_counts=(3, 3), mounts_per_site=1)
