"""With --on-unreachable=wait, a plain open with O_RDONLY gives EHOSTUNREACH if another thread has just looked up the same name.

Two machines at Vancouver append to a log. At Tokyo, three threads open it at once, and the link fails during those calls.
The threads' kernel stacks only time the cut. With --control, the threads call stat instead.
"""
import contextlib
import os
import threading
import time
from pathlib import Path

from clients_common import IS_CONTROL, check_equal, get_outcome, require_condition, run_check, wait_until

READER_COUNT, MAX_ATTEMPT_COUNT, MAX_CUT_COUNT = 3, 12, 3


def repeat_appends(path, is_stopped):
    with open(path, "ab", buffering=0) as file:
        while not is_stopped.wait(0.005):
            get_outcome(file.write, b"progress\n")


def access_log(path):
    if IS_CONTROL:
        os.stat(path)
    else:
        os.close(os.open(path, os.O_RDONLY))
    return "success"


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def is_revalidating(thread):
    with contextlib.suppress(OSError):
        return "fuse_dentry_revalidate" in Path(f"/proc/self/task/{thread.native_id}/stack").read_text()


def run_attempt(simulation, name):
    """Return the outcomes of the readers, or None if there was no cut."""
    writer_paths = [simulation.get_mount_path(mount) / name for mount in ("vancouver-1", "vancouver-2")]
    path, outcomes, is_stopped = simulation.get_mount_path("tokyo-1") / name, [], threading.Event()
    writer_paths[0].parent.mkdir()
    writer_paths[0].touch()
    simulation.hold_tree(writer_paths[0].parent, "vancouver")
    path.parent.stat()
    writers = [start_thread(repeat_appends, writer_path, is_stopped) for writer_path in writer_paths]
    time.sleep(1.5)
    readers = [start_thread(lambda: outcomes.append(get_outcome(access_log, path))) for _ in range(READER_COUNT)]
    if has_cut := wait_until(lambda: any(map(is_revalidating, readers)), 1):
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
        simulation.run_sim("heal")
    is_stopped.set()
    for thread in readers + writers:
        thread.join(20)
    require_condition(len(outcomes) == READER_COUNT, f"only {len(outcomes)} of {READER_COUNT} calls have returned")
    return outcomes if has_cut else None


def check_concurrent_opens(simulation):
    cut_count, outcomes = 0, []
    for index in range(MAX_ATTEMPT_COUNT):
        if cut_outcomes := run_attempt(simulation, f"job{index}/render.log"):
            cut_count, outcomes = cut_count + 1, outcomes + cut_outcomes
        if cut_count == MAX_CUT_COUNT or set(outcomes) - {"success"}:
            break
    require_condition(cut_count > 0, "no reader has revalidated its name")
    check_equal(f"outcomes in {cut_count} cuts", outcomes, ["success"] * len(outcomes))


run_check(check_concurrent_opens, mounts_per_site=2, rtt_ms=150, sim_flags=("--on-unreachable", "wait"), timeout_seconds=115)
