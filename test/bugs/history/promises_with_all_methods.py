"""A history with each system call, RWF_APPEND and overlapping faults breaks a promise at times.

Contended renames to one name can take over 10 s (bug 610). Each other violation is a new bug. With --control the run has only the general profile.
"""
import json
import os
import subprocess
import sys

flags = ["--profiles", "general"] if "--control" in sys.argv else ["--profiles", "methods,rwf-append", "--overlap"]
result = subprocess.run([os.environ["ROAMFS"], "bench", "promises", "--clients", "2", "--groups", "1", *flags], capture_output=True, text=True)
if not result.stdout:
    print(result.stderr[-3000:])
    sys.exit(2)
verdict = json.loads(result.stdout)
print(f"{verdict['operations']} operations, by method {verdict['successful_by_method']}")
for violation in verdict["violations"]:
    print(f"FAIL {violation['rule']}: {violation['message']}: {violation.get('path')}", *violation.get("evidence", []), sep="\n    ")
sys.exit(0 if verdict["valid"] else 1)
