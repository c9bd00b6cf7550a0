"""With no fault, a store inside the file gets SIGBUS, and ftruncate stalls for 6 s or more (X1, X12, X15, G15, G28).

On one mount, two processes store into a shared mapping of four pages, while ftruncate sets sizes inside the last page, above all
stores. In case "one-mount", two processes truncate and no other mount uses the file. In case "remote-writer", one truncates, and
another site saves 8 bytes about every 50 ms. Control: no truncations.
"""
import multiprocessing
import random
from known_common import *

SIZE, DURATION_SECONDS, MAX_CALL_SECONDS, FILE_COUNT = 4 * PAGE_SIZE, 25, 5, 3


def store_value(descriptor, mapping, index):
    mapping[random.randrange(4) * PAGE_SIZE + index] = random.randrange(256)
    if random.randrange(50) == 0:
        mapping.flush()
    return 0.001


def truncate_file(descriptor, mapping, index):
    os.ftruncate(descriptor, SIZE - random.randrange(2000))
    return 0.04


def save_bytes(descriptor, mapping, index):
    os.pwrite(descriptor, random.randbytes(8), 1000)
    os.fsync(descriptor)
    return 0.1


def run_worker(path, operation, index, barrier, max_duration):
    """Repeat operation, which returns the upper bound of the following pause in seconds."""
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, SIZE) if operation is store_value else None
    barrier.wait()
    deadline = time.monotonic() + DURATION_SECONDS
    while (start := time.monotonic()) < deadline:
        max_pause = operation(descriptor, mapping, index)
        max_duration.value = max(max_duration.value, time.monotonic() - start)
        time.sleep(random.uniform(0, max_pause))


def check_stores(cluster):
    cluster.start_sites(rtt="20ms")
    storers, truncators = [("vancouver-1", store_value)] * 2, [] if IS_CONTROL else [("vancouver-1", truncate_file)]
    cases = {"one-mount": storers + 2 * truncators, "remote-writer": storers + truncators + [("tokyo-1", save_bytes)]}
    barrier, workers = multiprocessing.Barrier(FILE_COUNT * sum(map(len, cases.values()))), {name: [] for name in cases}
    for name, roles in cases.items():
        for relative_path in [cluster.create_file(f"{name}-{index}", b"x" * SIZE) for index in range(FILE_COUNT)]:
            for index, (mount, operation) in enumerate(roles):
                max_duration = multiprocessing.Value("d", lock=False)
                process = multiprocessing.Process(target=run_worker, args=(cluster.get_path(mount, relative_path), operation, index, barrier, max_duration))
                process.start()
                workers[name].append((process, max_duration))
    for name in cases:
        for process, _ in workers[name]:
            process.join()
        exit_codes = [process.exitcode for process, _ in workers[name] if process.exitcode]
        report_result(not exit_codes, f"{name}: nonzero exit codes (SIGBUS is {-signal.SIGBUS})", exit_codes, [])
        duration = max(max_duration.value for _, max_duration in workers[name])
        report_result(duration < MAX_CALL_SECONDS, f"{name}: longest call", f"{duration:.1f} s", f"below {MAX_CALL_SECONDS} s")


run_check(check_stores)
