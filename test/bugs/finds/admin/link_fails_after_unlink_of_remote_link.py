#!/usr/bin/env python3
"""link of a file that exists must succeed (docs/posix.md). Known issue 346 needs --allow-untraceable-callers or a mapped file.

One mount reads a file, and another adds a second name. The first reads and removes that name, and then links the file again.
No calls overlap. --control adds the second name on the first mount.
"""
from admin_common import *


SCRIPT = 'echo content >"$0/a"; cat "$0/a"; ln "$1/a" "$1/b"; cat "$0/b"; rm "$0/b"; stat -c %h "$0/a"; ln "$0/a" "$0/c"'


def test(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    errors = []
    for index in range(20):
        first, second = (f"{simulation.get_mount_point(mount)}/{index}" for mount in ("vancouver-1", "tokyo-1"))
        os.mkdir(first)
        result = run_program("bash", "-ec", SCRIPT, first, first if IS_CONTROL else second)
        if result.returncode:
            errors.append(f"round {index}: {result.stderr.strip()}")
    report_result(not errors, f"failures in 20 rounds {errors[:1]}", len(errors), 0)


run_test(test, "--sites", "2", "--nodes-per-site", "1")
