#!/usr/bin/env python3
"""A mount process that is killed while its watchdog starts leaves that watchdog running, and all calls on the mount point block (O26).

The watchdog is killed, and the mount process 200 ms later, while the replacement initializes. "bench launch job" ends its mounts in this order.
--first-start kills only the mount process, during the start of its first watchdog. --control kills it 3 s after the watchdog's start.
"""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import clients_common as common

ATTEMPT_COUNT = 4


def find_watchdog(mount_process, former_watchdog=None):
    """Return the child of mount_process once its Go runtime has started a second thread, or None."""
    try:
        for children_path in Path(f"/proc/{mount_process}/task").glob("*/children"):
            for child in map(int, children_path.read_text().split()):
                if child != former_watchdog and b"--mount-watchdog" in Path(f"/proc/{child}/cmdline").read_bytes() and len(os.listdir(f"/proc/{child}/task")) > 1:
                    return child
    except OSError:
        pass
    return None


def wait_for_watchdog(mount_process, former_watchdog=None):
    deadline = time.monotonic() + 30
    while (watchdog := find_watchdog(mount_process, former_watchdog)) is None:
        common.require_condition(time.monotonic() < deadline, "no watchdog has started")
    return watchdog


def kill_watchdog(watchdog, mount_path):
    if common.is_running(watchdog) and os.fsencode(mount_path) in Path(f"/proc/{watchdog}/cmdline").read_bytes():
        os.kill(watchdog, signal.SIGKILL)


def check_watchdog(simulation):
    for attempt in range(ATTEMPT_COUNT):
        mount = simulation.start_mount("vancouver-1", f"mount{attempt}")
        if "--first-start" in sys.argv:
            common.run_command("umount", mount.path)
            mount.wait_for_exit()
            arguments = [argument for argument in mount.arguments if argument != "--background"]
            mount_process = simulation.start_child([*arguments, mount.path], stderr=subprocess.DEVNULL).pid
            watchdog = wait_for_watchdog(mount_process)
        else:
            mount_process = mount.process_ids[-1]
            former_watchdog = wait_for_watchdog(mount_process)
            os.kill(former_watchdog, signal.SIGKILL)
            watchdog = wait_for_watchdog(mount_process, former_watchdog)
        simulation.cleanup.callback(kill_watchdog, watchdog, mount.path)
        if common.IS_CONTROL:
            time.sleep(3)
        os.kill(mount_process, signal.SIGKILL)
        caller = simulation.start_child(["stat", mount.path / "missing"], stderr=subprocess.DEVNULL)
        has_exited = common.wait_until(lambda: not common.is_running(watchdog), 15)
        common.check_equal("the watchdog has exited 15 s after the kill of the mount process", has_exited, True)
        common.check_equal("a stat on the mount point has returned", common.wait_until(lambda: caller.poll() is not None, 3), True)
        if not has_exited:
            mount.remove_mount()
            common.check_equal("the watchdog has exited 5 s after umount -f", common.wait_until(lambda: not common.is_running(watchdog), 5), True)
            return


common.run_check(check_watchdog, sites=("vancouver",), timeout_seconds=115)
