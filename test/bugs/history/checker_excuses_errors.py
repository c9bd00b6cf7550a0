"""The history checker accepts two errors that break a promise.

An asynchronous append fails with EAGAIN without a fault (bug 314). An fsync reports a loss although no other mount has used the file, because
the exec of a command in a cut may have closed a descriptor. With --control the append is synchronous, and no command runs.
"""
import errno
import json
import os
import subprocess
import sys
import tempfile

SECOND = 10 ** 9
IS_CONTROL = "--control" in sys.argv


def build_operation(operation_id, site, kind, call_seconds, **fields):
    return {"operation": {"id": operation_id, "mount": f"{site}-1", "site": site, "path": "file", "class": "file", "kind": kind,
                          "call_ns": call_seconds * SECOND, "return_ns": (call_seconds + 1) * SECOND, **fields}}


def check_report(description, events):
    with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as record:
        record.write("".join(json.dumps(event) + "\n" for event in [{"header": {"version": 1, "boot_id": "planted"}}, *events]))
        record.flush()
        result = subprocess.run([os.environ["ROAMFS"], "bench", "promises", "check", record.name], capture_output=True, text=True)
    if not result.stdout:
        print(result.stderr)
        sys.exit(2)
    is_reported = "available" in json.loads(result.stdout)["violation_counts"]
    print(f"{'ok  ' if is_reported else 'FAIL'} the checker reports {description}: actual {is_reported}, expected True")
    return is_reported


results = [
    check_report("EAGAIN without a fault", [
        build_operation(1, "vancouver", "append", 1, count=1),
        build_operation(2, "tokyo", "append", 1, count=1, errno=errno.EAGAIN, method="pwritev2" if IS_CONTROL else "io_uring"),
    ]),
    check_report("EIO without a competing mount", [
        build_operation(1, "tokyo", "open", 1),
        build_operation(2, "tokyo", "write", 3, handle=1, count=1),
        {"fault": {"kind": "partition", "name": "cut", "targets": ["tokyo"], "start_ns": 5 * SECOND, "end_ns": 15 * SECOND}},
        *([] if IS_CONTROL else [build_operation(3, "tokyo", "move", 6, path="other")]),
        build_operation(4, "tokyo", "open", 60),
        build_operation(5, "tokyo", "sync", 62, handle=4, errno=errno.EIO),
    ]),
]
sys.exit(0 if all(results) else 1)
