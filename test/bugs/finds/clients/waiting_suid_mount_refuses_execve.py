"""With --on-unreachable=wait and the option suid, execve of another site's program gives EHOSTUNREACH when a cut begins.

Several threads keep starting one program. Its owner keeps changing its times, so that each request takes a round trip. With --control, the mount lacks the option suid.
"""
import collections
import shutil
import subprocess
import threading
import time

from clients_common import IS_CONTROL, check_equal, get_outcome, run_check

THREAD_COUNT, MAX_CUT_COUNT = 24, 5


def repeat_executions(program, outcomes, is_stopped):
    while not is_stopped.is_set():
        outcomes.append(get_outcome(subprocess.call, [program]))


def repeat_touches(path, is_stopped):
    while not is_stopped.wait(0.005):
        get_outcome(path.touch)


def check_executions(simulation):
    owner_directory = simulation.get_mount_path("vancouver-1") / "bin"
    owner_directory.mkdir()
    shutil.copy(shutil.which("true"), owner_directory / "tool")
    simulation.hold_tree(owner_directory, "vancouver")
    mount = simulation.start_mount("tokyo-1", "waiting", "--on-unreachable=wait", *(() if IS_CONTROL else ("-o", "suid")))
    outcomes, is_stopped = [], threading.Event()
    simulation.cleanup.callback(is_stopped.set)
    threads = [threading.Thread(target=repeat_executions, args=(mount.path / "bin/tool", outcomes, is_stopped), daemon=True) for _ in range(THREAD_COUNT)]
    threads.append(threading.Thread(target=repeat_touches, args=(owner_directory / "tool", is_stopped), daemon=True))
    for thread in reversed(threads):
        thread.start()
        time.sleep(0.03)
    for cut_count in range(1, MAX_CUT_COUNT + 1):
        time.sleep(3)
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
        simulation.run_sim("heal")
        if any(outcomes):
            break
    is_stopped.set()
    for thread in threads:
        thread.join(20)
    counts = collections.Counter(outcomes)
    check_equal(f"failed executions in {cut_count} cuts, beside {counts.pop(0, 0)} successful ones", dict(counts), {})


run_check(check_executions, rtt_ms=40, timeout_seconds=115)
