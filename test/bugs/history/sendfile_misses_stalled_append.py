#!/usr/bin/env python3
"""X12: sendfile returns 0 for bytes that pread has returned, while a thread of the same mount stalls at the end of its append.

With --control, the append returns first.
"""
import contextlib, os, time
import stall_common
from history_common import OpenFile, report_result, run_reproduction

SIZE = 100
stall_common.STALL_SECONDS = 1


def check_sendfile(simulation, is_control):
    _, path = stall_common.create_file(simulation, "directory", b"a" * SIZE)
    reader, appender = OpenFile(path, os.O_RDONLY), OpenFile(path, os.O_RDWR | os.O_APPEND)
    stall_time = time.monotonic() + stall_common.RTT_MS / 2000

    def append_bytes():
        os.write(appender.descriptor, b"b" * SIZE)

    with contextlib.nullcontext(append_bytes()) if is_control else stall_common.stall_call(append_bytes, lambda: time.monotonic() > stall_time):
        size = len(appender.read_range("pread", 0, 2 * SIZE))
        missing_count = size - len(reader.read_range("sendfile", 0, size))
    reader.close_file(), appender.close_file()
    return report_result("bytes that sendfile misses", missing_count, 0)


run_reproduction(check_sendfile, **stall_common.CLUSTER_OPTIONS)
