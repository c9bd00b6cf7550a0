"""A history with each system call, RWF_APPEND and overlapping faults breaks a promise at times.

A call can take over 10 s while other mounts take their turns on its file (bug 610), or when a node fails while a
mount is dead (611). A refusal can be late when a node fails while a link flaps (607). A few calls can fail without effect
on the files whose size other mounts change (314). Each other violation is a new bug.
With --control the run has only the general profile.
"""
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

STALL_LIMIT_NS, MIN_TURN_COUNT, TIMEOUT_SECONDS = 10e9, 3, 3
QUEUED_LIMIT_NS, DAY_SECONDS, MAX_RACE_COUNT = 20e9, 86400, 2
RACE_PATTERN = r" (write|append) method=(aio|io_uring) .* EAGAIN | read method=(sendfile|splice|copy_file_range) .* EINTR "
CHANGING_KINDS = {"write", "append", "truncate", "extend", "replace", "rename", "set_attribute"}


def list_operations(directory, path):
    """Return the finished operations on path. The last line of a killed process can be incomplete."""
    lines = (line for record in directory.glob("logs/records/*.jsonl") for line in record.read_text().splitlines(True) if path in line and line.endswith("\n"))
    operations = (json.loads(line).get("operation", {}) for line in lines)
    return [operation for operation in operations if operation.get("path") == path and "return_ns" in operation]


def is_behind_writers(operations):
    """Return whether other mounts finished changes of the file during each of its slow calls."""
    def count_turns(slow):
        return sum(other["mount"] != slow["mount"] and other["kind"] in CHANGING_KINDS and "errno" not in other
                   and slow["call_ns"] < other["return_ns"] < slow["return_ns"] for other in operations)

    if any(slow.get("longest_call_ns", 0) > QUEUED_LIMIT_NS for slow in operations):
        return False
    return min((count_turns(slow) for slow in operations if slow.get("longest_call_ns", 0) > STALL_LIMIT_NS), default=0) >= MIN_TURN_COUNT


def parse_seconds(text):
    hours, minutes, seconds = map(float, text.split(":"))
    return hours * 3600 + minutes * 60 + seconds


def is_restarted_by_failover(violation):
    """Return whether a node failed during the call's wait for another fault, and the call exceeds its limit by less than one more timeout."""
    match = re.match(r"a (call|refusal) takes ([\d.]+)s, more than (\d+)s", violation["message"])
    if not match or float(match[2]) > int(match[3]) + TIMEOUT_SECONDS:
        return False
    *fault_lines, call_line = violation["evidence"]
    call_time, return_time = map(parse_seconds, re.match(r"\[(\S+), (\S+)\]", call_line).groups())

    def get_offset(time):
        return (time - call_time + DAY_SECONDS / 2) % DAY_SECONDS - DAY_SECONDS / 2

    faults = [(name, get_offset(parse_seconds(start)), get_offset(parse_seconds(end))) for start, end, name in re.findall(r"\[(\S+), (\S+)\] fault (\S+)", "\n".join(fault_lines))]
    # The evidence also lists a node that was down throughout, which restarts no wait.
    if not any(name.startswith("node-") and -TIMEOUT_SECONDS < start < get_offset(return_time) for name, start, _ in faults):
        return False
    if match[1] == "refusal":
        return sum(name == "partition-flap" and end > 0 for name, _, end in faults) > 1
    return any(name.startswith("mount-") for name, _, _ in faults)


def is_size_race(violation, violation_counts):
    """Return whether violation is one of the rare errors of bug 314. The files named slots keep their size."""
    return (violation["rule"] == "available" and violation_counts["available"] <= MAX_RACE_COUNT and not violation["path"].endswith("/slots")
            and re.search(RACE_PATTERN, violation["evidence"][-1]) is not None)


flags = ["--profiles", "general"] if "--control" in sys.argv else ["--profiles", "methods,rwf-append", "--overlap"]
with tempfile.TemporaryDirectory(prefix="roamfs-") as parent:
    directory = Path(parent, "sim")
    result = subprocess.run([os.environ["ROAMFS"], "bench", "promises", "--dir", directory, "--clients", "2", "--groups", "1", *flags], capture_output=True, text=True)
    if not result.stdout:
        print(result.stderr[-3000:])
        sys.exit(2)
    verdict = json.loads(result.stdout)
    print(f"{verdict['operations']} operations, by method {verdict['successful_by_method']}")
    for violation in verdict["violations"]:
        is_queued = violation["message"].startswith("a call takes") and is_behind_writers(list_operations(directory, violation["path"]))
        cause = " behind other writers" if is_queued else " after a failover" * is_restarted_by_failover(violation)
        cause += " in a size race" * is_size_race(violation, verdict["violation_counts"])
        print(f"FAIL {violation['rule']}{cause}: {violation['message']}: {violation.get('path')}", *violation.get("evidence", []), sep="\n    ")
    for rule, count in verdict["violation_counts"].items():
        if unlisted_count := count - sum(violation["rule"] == rule for violation in verdict["violations"]):
            print(f"FAIL {rule}: {unlisted_count} violations are not listed, so their cause is unknown")
sys.exit(0 if verdict["valid"] else 1)
