"""execve(2) of a program on the mount fails with EINTR if the calling process has a mapping that was just written back.

Control: nothing is stored.
"""
import collections

from known_common import *

EXECUTION_COUNT = 300


def store_until_stopped(mapping, stop_event):
    while not stop_event.is_set():
        mapping[:8] = os.urandom(8)
        mapping.flush()


def check_executions(cluster):
    cluster.start_sites(rtt="10ms")
    program_path, mapped_path = cluster.get_path("tokyo-1", "true"), cluster.get_path("tokyo-1", cluster.create_file("mapped", bytes(8), "tokyo"))
    shutil.copy("/bin/true", program_path)
    with open(mapped_path, "r+b") as file, mmap.mmap(file.fileno(), 8) as mapping:
        stop_event = threading.Event()
        if IS_CONTROL:
            stop_event.set()
        storer = start_call(store_until_stopped, mapping, stop_event)
        results = collections.Counter(try_call(subprocess.call, [program_path]) for _ in range(EXECUTION_COUNT))
        stop_event.set()
        get_result(storer, 10)
    report_result(results == {0: EXECUTION_COUNT}, "results of execve", dict(results), {0: EXECUTION_COUNT})


run_check(check_executions)
