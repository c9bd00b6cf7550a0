#!/usr/bin/env python3
"""A descriptor whose unsaved writes were discarded still truncates the file that another mount has saved since (B1, B13).

With --control, the descriptor is closed without the truncation.
"""
import sys
from history_common import *

SAVED_CONTENT = b"the longer version of vancouver"


def check_promise(simulation, is_control):
    vancouver, tokyo = (Path(simulation.get_mount_point(mount), "file") for mount in ("vancouver-1", "tokyo-1"))
    vancouver.write_bytes(b"old")
    # A child of this process would close the descriptor, and so save the write.
    source = "import os, sys; file = os.open(sys.argv[1], os.O_WRONLY); os.write(file, bytes(1 << 17)); print(flush=True); input() and os.ftruncate(file, 5)"
    with subprocess.Popen([sys.executable, "-c", source, tokyo], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as writer:
        writer.stdout.readline()
        simulation.run_sim("mount", "pause", "tokyo-1")
        vancouver.write_bytes(SAVED_CONTENT)
        simulation.run_sim("mount", "resume", "tokyo-1")
        time.sleep(6)
        writer.communicate(b"\n" if is_control else b"truncate\n")
    return report_result("saved content", vancouver.read_bytes(), SAVED_CONTENT)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
