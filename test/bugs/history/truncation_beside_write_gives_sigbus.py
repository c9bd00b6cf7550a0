#!/usr/bin/env python3
"""X1, X2: a read-only mapping gets SIGBUS for a byte that always exists, beside ftruncate and pwrite on the same mount. There is no fault.

--control leaves the truncations out. ROLES selects the other processes.
"""
import multiprocessing, resource, signal
from history_common import *

DURATION, FILE_COUNT, MIN_SIZE = float(os.environ.get("DURATION", 40)), int(os.environ.get("FILE_COUNT", 4)), 5000


def run_role(role, path, deadline):
    descriptor = os.open(path, os.O_RDONLY if role == "load" else os.O_WRONLY)
    mapping = mmap.mmap(descriptor, MIN_SIZE, prot=mmap.PROT_READ) if role == "load" else None
    call, max_delay = {
        "load": (lambda: mapping[MIN_SIZE - 100], 0.002),
        "pwrite": (lambda: os.pwrite(descriptor, b"p", MIN_SIZE - 1), 0.002),
        "ftruncate": (lambda: os.ftruncate(descriptor, random.randrange(MIN_SIZE, 7000)), 0.03),
    }[role]
    while time.monotonic() < deadline:
        call(), time.sleep(random.random() * max_delay)


def check_mapping(simulation, is_control):
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    roles = [role for role in ["load", *os.environ.get("ROLES", "ftruncate,ftruncate,pwrite,pwrite").split(",")] if role != "ftruncate" or not is_control]
    workers, deadline = [], time.monotonic() + DURATION
    for index in range(FILE_COUNT):
        path = Path(simulation.get_mount_point("vancouver-1"), str(index), "file")
        path.parent.mkdir(), path.write_bytes(b"i" * 6000)
        workers += [multiprocessing.Process(target=run_role, args=(role, path, deadline)) for role in roles]
    for action in (multiprocessing.Process.start, multiprocessing.Process.join):
        for worker in workers:
            action(worker)
    exit_codes = [worker.exitcode for worker in workers]
    print(*(line.partition("error=")[2] for path in simulation.directory.glob("sim/logs/mount*") for line in path.open() if "SIGBUS" in line), sep="", end="")
    assert set(exit_codes) <= {0, -signal.SIGBUS}, f"the workers have exit codes {exit_codes}"
    return report_result("readers with SIGBUS", exit_codes.count(-signal.SIGBUS), 0)


run_reproduction(check_mapping, node_counts=(3,), mounts_per_site=1, shard_count=2)
