#!/usr/bin/env python3
"""After an append has returned late, sendfile returns zeros past the end of the file (X1, X10).

The appending thread stalls in the kernel. With --control, it returns before the first sendfile.
"""
import contextlib, os, time
from history_common import PAGE_SIZE, OpenFile, report_result, run_reproduction
from stall_common import CLUSTER_OPTIONS, RTT_MS, create_file, stall_call


def check_promise(simulation, is_control):
    owner_path, path = create_file(simulation, "shot", b"a")
    reader, appender = OpenFile(path, os.O_RDONLY), os.open(path, os.O_WRONLY)
    with owner_path.open("ab") as owner_file:
        owner_file.write(b"b")
    record, reply_time = b"c" * 32 * PAGE_SIZE, time.monotonic() + RTT_MS / 2000

    def append_record():
        os.pwritev(appender, [record], 0, os.RWF_APPEND)

    with contextlib.nullcontext(append_record()) if is_control else stall_call(append_record, lambda: time.monotonic() > reply_time) as is_stalled:
        assert is_control or is_stalled, "the call returned before the stall"
        reader.read_range("sendfile", len(record), PAGE_SIZE)
    length = len(reader.read_range("sendfile", len(record), PAGE_SIZE))
    reader.close_file(), os.close(appender)
    return report_result("bytes of the last page that sendfile returns", length, 2)


run_reproduction(check_promise, **CLUSTER_OPTIONS)
