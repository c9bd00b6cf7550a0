#!/usr/bin/env python3
"""After a child has lost an fcntl lock and exited, a later child gets EIO from a descriptor that never had a lock (G18, X8).

The kernel reuses the ID of the lock's owner. --control leaves the pause out.
"""
import sys
from history_common import *

HOLDER = "import fcntl, sys; file = open(sys.argv[1], 'r+'); fcntl.lockf(file, fcntl.LOCK_EX); print(flush=True); sys.stdin.read()"


def check_promise(simulation, is_control):
    vancouver, tokyo = (Path(simulation.get_mount_point(mount), "file") for mount in ("vancouver-1", "tokyo-1"))
    vancouver.write_bytes(b"old")
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})  # Each CPU has its own list of free IDs.
    readers = 'exec 3<"$0"; echo; read line; for index in $(seq 50); do cat <&3 >/dev/null || echo failed; done'
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    with subprocess.Popen(["sh", "-c", readers, tokyo], **pipes) as shell, subprocess.Popen([sys.executable, "-c", HOLDER, tokyo], **pipes) as holder:
        shell.stdout.readline(), holder.stdout.readline()
        if not is_control:
            simulation.run_sim("mount", "pause", "tokyo-1")
            with vancouver.open("r+b") as file:
                fcntl.lockf(file, fcntl.LOCK_EX), file.write(b"new")
            simulation.run_sim("mount", "resume", "tokyo-1")
        tokyo.read_bytes(), holder.communicate()
        return report_result("failed reads of later processes", shell.communicate(b"\n")[0].count(b"failed"), 0)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
