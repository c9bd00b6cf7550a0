#!/usr/bin/env python3
"""SEEK_END returns an offset above 2^61 if its thread stalls in the kernel while another mount appends (X1, X10).

With --control, nothing is appended during the stall.
"""
import multiprocessing, os, time
from history_common import report_result, run_reproduction
from stall_common import CLUSTER_OPTIONS, RTT_MS, create_file, stall_call


def check_promise(simulation, is_control):
    owner_path, path = create_file(simulation, "shot", b"a")
    offset = multiprocessing.Value("q", 0)
    with path.open("rb", buffering=0) as reader, owner_path.open("ab", buffering=0) as appender:
        appender.write(b"b"), os.fsync(appender.fileno())
        reply_time = time.monotonic() + RTT_MS / 2000
        with stall_call(lambda: setattr(offset, "value", reader.seek(0, os.SEEK_END)), lambda: time.monotonic() > reply_time):
            time.sleep(1)
            appender.write(b"" if is_control else b"c")
    return report_result("offset of SEEK_END", offset.value, min(max(offset.value, 2), 3))


run_reproduction(check_promise, **CLUSTER_OPTIONS)
