#!/usr/bin/env python3
"""X1: a file's first page fault gets SIGBUS if it begins while one ftruncate applies its reply, before a second one and a recall.

With --control, there is no second ftruncate.
"""
import os, time
from concurrent.futures import ThreadPoolExecutor
import stall_common
from history_common import OpenFile, report_result, run_reproduction

SIZE = 100
stall_common.STALL_SECONDS = 0.4


def check_page_fault(simulation, is_control):
    owner_path, path = stall_common.create_file(simulation, "directory", b"a" * (SIZE + 1))
    file = OpenFile(path, os.O_RDWR)
    file.get_address()
    with ThreadPoolExecutor(3) as executor:
        with stall_common.stall_call(lambda: os.ftruncate(file.descriptor, SIZE), lambda: owner_path.stat().st_size == SIZE):
            if not is_control:
                executor.submit(os.ftruncate, file.descriptor, SIZE - 1)
            executor.submit(owner_path.chmod, 0o600)  # Its recall arrives after half a round trip.
            time.sleep(0.05)
            store = executor.submit(file.write_range, "mmap", 0, b"S")
    file.close_file()
    return report_result("error of the store", store.exception(), None)


run_reproduction(check_page_fault, **stall_common.CLUSTER_OPTIONS)
