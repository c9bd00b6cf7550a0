"""Stalls a thread in the kernel, between the mount's reply and its use."""
import contextlib, multiprocessing, os, time
from pathlib import Path

RTT_MS, STALL_SECONDS = 200, 2.5
CLUSTER_OPTIONS = dict(node_counts=(3, 3), mounts_per_site=1, shard_count=2, rtt_ms=RTT_MS)
STALLED_CPU = max(os.sched_getaffinity(0))
os.sched_setaffinity(0, os.sched_getaffinity(0) - {STALLED_CPU})  # The cluster inherits this.


def create_file(simulation, name, content):
    """Return the paths of a new file at its owner's site and at the other one."""
    owner_path, remote_path = (Path(simulation.get_mount_point(mount), name, "log") for mount in ("vancouver-1", "tokyo-1"))
    owner_path.parent.mkdir(), owner_path.write_bytes(content)
    simulation.run_roamfs("hold", owner_path.parent, "--at", "vancouver").check_returncode()
    return owner_path, remote_path


def start_realtime_process(priority, function):
    def run_function():
        os.sched_setaffinity(0, {STALLED_CPU})
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(priority))
        function()

    process = multiprocessing.get_context("fork").Process(target=run_function)
    process.start()
    return process


@contextlib.contextmanager
def stall_call(call, is_reply_due):
    """Run call in a process that gets no CPU for STALL_SECONDS from when is_reply_due() is true. Yield whether that has stalled the call."""
    is_due, is_stalled = multiprocessing.Event(), multiprocessing.Event()

    def occupy_cpu():
        is_due.wait(30), is_stalled.set()
        deadline = time.monotonic() + STALL_SECONDS
        while time.monotonic() < deadline:
            pass

    busy_process, caller = start_realtime_process(2, occupy_cpu), start_realtime_process(1, call)
    while caller.is_alive() and not is_reply_due():
        time.sleep(0.001)
    is_due.set(), is_stalled.wait(30), time.sleep(RTT_MS / 1000)
    yield caller.is_alive()
    busy_process.join(), caller.join()
    assert caller.exitcode == 0, f"the stalled process has exit code {caller.exitcode}"
