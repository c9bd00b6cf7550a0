"""link(2) gives ENOENT for a file that always exists, while another process of the same mount resizes and maps it.

One process adds and removes a second name. There is no fault and only one mount. With --control, the other process does not map the file.
"""
import collections
import errno
import mmap
import multiprocessing
import os
import time

from clients_common import IS_CONTROL, report_check, run_check

FILE_COUNT, DURATION_SECONDS = 8, 40


def resize_file(path, deadline):
    descriptor, size = os.open(path, os.O_RDWR), 100
    while time.monotonic() < deadline:
        size += 1
        os.ftruncate(descriptor, size + 9)
        os.ftruncate(descriptor, size)
        if not IS_CONTROL:
            with mmap.mmap(descriptor, size) as mapping:
                mapping[size - 1] = 1
    return collections.Counter()


def link_file(path, deadline):
    counts = collections.Counter()
    while time.monotonic() < deadline:
        try:
            os.link(path, path.with_name("second"))
        except OSError as error:
            counts[errno.errorcode[error.errno]] += 1
            time.sleep(0.01)
        else:
            counts["success"] += 1
            os.unlink(path.with_name("second"))
    return counts


def check_links(simulation):
    paths = [simulation.get_mount_path("vancouver") / str(index) / "first" for index in range(FILE_COUNT)]
    for path in paths:
        path.parent.mkdir()
        path.write_bytes(bytes(100))
    deadline = time.monotonic() + DURATION_SECONDS
    with multiprocessing.Pool(2 * FILE_COUNT) as pool:
        results = [pool.apply_async(function, (path, deadline)) for path in paths for function in (resize_file, link_file)]
        counts = sum((result.get(2 * DURATION_SECONDS) for result in results), collections.Counter())
        pool.close()
        pool.join()
    success_count = counts.pop("success", 0)
    report_check(not counts, f"errors of link beside {success_count} successes", dict(counts), {})


run_check(check_links, "--sites", "1", "--shards", "4")
