"""The write-back of a dirty page must revert no write(2) of the same mount to other bytes of that page.

Each process owns 8 bytes of each page, and checks them before it changes them. Two store through mappings and two write, while
appends and another site's stat(2) drop the pages. A write that met such a drop in progress once skipped its own.

With --control, nothing is stored.
"""
import concurrent.futures
import mmap
import os
import random
import time

from mount_common import read_file, report_result, run_main, write_file

PAGE_COUNT, SLOT_LENGTH, DURATION_SECONDS = 5, 8, 10
LENGTH = (PAGE_COUNT - 1) * mmap.PAGESIZE + 100


def count_wrong_slots(path, slot_index, is_mapped):
    descriptor, expected, wrong_count = os.open(path, os.O_RDWR), {}, 0
    mapping, deadline = mmap.mmap(descriptor, LENGTH) if is_mapped else None, time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        offset, value = random.randrange(PAGE_COUNT) * mmap.PAGESIZE + slot_index * SLOT_LENGTH, random.randbytes(SLOT_LENGTH)
        actual = mapping[offset:offset + SLOT_LENGTH] if is_mapped else os.pread(descriptor, SLOT_LENGTH, offset)
        wrong_count += actual != expected.get(offset, bytes(SLOT_LENGTH))
        if is_mapped:
            mapping[offset:offset + SLOT_LENGTH] = value
            time.sleep(0.0001)
        else:
            os.pwrite(descriptor, value, offset)
        expected[offset] = value
    os.fsync(descriptor)
    content = read_file(path)
    return wrong_count + sum(content[offset:offset + SLOT_LENGTH] != value for offset, value in expected.items())


def check_writes(simulation, is_control):
    path, remote_path = (f"{simulation.mounts[name]}/file" for name in ("east-1", "west-1"))
    write_file(path, bytes(LENGTH))
    with concurrent.futures.ProcessPoolExecutor(4) as executor, open(path, "ab", buffering=0) as appender:
        results = [executor.submit(count_wrong_slots, path, index, index < 2 and not is_control) for index in range(4)]
        append_count = 0
        while not all(result.done() for result in results):
            append_count += appender.write(b"A")
            if append_count % 10 == 0:
                os.stat(remote_path)
            time.sleep(0.002)
    report_result("wrong slots of each process", [result.result() for result in results], [0] * 4)
    report_result("appended bytes", read_file(path)[LENGTH:].count(b"A"), append_count)


run_main(check_writes)
