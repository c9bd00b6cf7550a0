"""The history checker accepts a refusal after 8 s, if the link was cut again during the call.

It counts from the latest cut, because bug 607 would otherwise fail its runs. With --control the record has one cut.
"""
import json
import os
import subprocess
import sys
import tempfile

SECOND = 10 ** 9
cuts = [(1, 9)] if "--control" in sys.argv else [(1, 3), (4, 5), (6, 9)]
events = [{"header": {"version": 1, "boot_id": "planted", "unix_offset_ns": 0}}]
events += [{"fault": {"kind": "partition", "name": "partition-flap", "targets": ["tokyo"], "start_ns": start * SECOND, "end_ns": end * SECOND}} for start, end in cuts]
events.append({"operation": {"id": 1, "mount": "tokyo-1", "site": "tokyo", "path": "file", "class": "file", "kind": "size", "errno": 113,
                             "call_ns": SECOND + 1, "return_ns": 9 * SECOND, "longest_call_ns": 8 * SECOND - 1}})
with tempfile.NamedTemporaryFile("w", suffix=".jsonl") as record:
    record.write("".join(json.dumps(event) + "\n" for event in events))
    record.flush()
    result = subprocess.run([os.environ["ROAMFS"], "bench", "promises", "check", record.name], capture_output=True, text=True)
if not result.stdout:
    print(result.stderr)
    sys.exit(2)
is_reported = "refusal" in json.loads(result.stdout)["violation_counts"]
print(f"{'ok  ' if is_reported else 'FAIL'} the checker reports a refusal after 8 s: actual {is_reported}, expected True")
sys.exit(0 if is_reported else 1)
