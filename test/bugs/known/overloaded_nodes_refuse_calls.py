"""Calls are refused with no fault while other processes overload the processor of a site's nodes.

The nodes run at the lowest priority on one core, beside 32 busy processes. Control: there are no busy processes.
"""
import multiprocessing

from known_common import *

BUSY_PROCESS_COUNT, LOAD_DURATION = 32, 12


def run_busy_loop(core, deadline):
    os.setsid()  # With autogroups, the scheduler divides a core among sessions.
    os.sched_setaffinity(0, {core})
    while time.monotonic() < deadline:
        pass


def check_overload(cluster):
    cluster.start_sites(rtt="10ms")
    path = cluster.get_path("vancouver-1", cluster.create_file("shot", b"old"))
    core, deadline = max(os.sched_getaffinity(0)), time.monotonic() + LOAD_DURATION
    for name in cluster.list_node_names("vancouver"):
        for thread in map(int, os.listdir(f"/proc/{cluster.get_processes('nodes')[name]['pid']}/task")):
            os.sched_setaffinity(thread, {core})
            os.setpriority(os.PRIO_PROCESS, thread, 19)
    busy_processes = [multiprocessing.Process(target=run_busy_loop, args=(core, deadline)) for _ in range(0 if IS_CONTROL else BUSY_PROCESS_COUNT)]
    for process in busy_processes:
        process.start()
    errors = set()
    while time.monotonic() < deadline:
        errors.add(try_call(write_file, path, b"new"))
        time.sleep(0.1)
    for process in busy_processes:
        process.join()
    report_result(errors == {None}, "errors of the saves", sorted(errors - {None}), [])


run_check(check_overload)
