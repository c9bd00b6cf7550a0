"""During a large append, fstat on its mount reports the first parts, and a mapping or sendfile finds no bytes below that size.

With --control, each append has one part.
"""
import multiprocessing, os, random, time
from pathlib import Path
from history_common import OpenFile, report_result, run_reproduction

SECONDS, READ_LENGTH = 15, 400


def read_ends(method, path, record_length, deadline, failure_count):
    file = OpenFile(path, os.O_RDONLY)
    while time.monotonic() < deadline:
        size = os.fstat(file.descriptor).st_size
        if size % record_length != 0 and len(file.read_range(method, size - READ_LENGTH, READ_LENGTH)) < READ_LENGTH:
            with failure_count.get_lock():
                failure_count.value += 1
        time.sleep(random.random() * 0.002)


def check_promise(simulation, is_control):
    path, record_length = Path(simulation.get_mount_point("vancouver-1"), "log"), 100_000 if is_control else 4_100_000
    path.write_bytes(b"a" * record_length)
    deadline, failure_count = time.monotonic() + SECONDS, multiprocessing.Value("i")
    readers = [multiprocessing.Process(target=read_ends, args=(method, path, record_length, deadline, failure_count)) for method in ("mmap", "mmap", "sendfile")]
    [reader.start() for reader in readers]
    with open(path, "ab", 0) as file:
        while time.monotonic() < deadline:
            file.write(b"a" * record_length), time.sleep(0.2)
    [reader.join() for reader in readers]
    assert not any(reader.exitcode for reader in readers), "a reader has failed"
    return report_result("short reads below a size within an append", failure_count.value, 0)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=1)
