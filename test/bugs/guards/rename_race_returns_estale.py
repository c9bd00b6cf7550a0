#!/usr/bin/env python3
"""rename(2) fails with ESTALE when processes of one mount open and rename the same two names.

Four processes append to `log`, read it, rename it to `log.1` and back. Only success and ENOENT are valid outcomes.
There is no fault. With --control, there is one process.
"""
import collections
import os
import random
import time

from guards_common import *

USER_ID = 61001
DURATION_SECONDS = 30
OPERATIONS = {
    "append": lambda: open("log", "a").close(),
    "read": lambda: read_file(random.choice(["log", "log.1"])),
    "rotate": lambda: os.rename("log", "log.1"),
    "restore": lambda: os.rename("log.1", "log"),
}


def count_outcomes(directory):
    random.seed()
    os.chdir(directory)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        name = random.choice(list(OPERATIONS))
        counts[name, get_errno_name(OPERATIONS[name])] += 1
    return counts


def test_rename_race(simulation):
    directory = f"{simulation.get_mount_point('vancouver-1')}/logs"
    make_directory(directory, 0o755, USER_ID, USER_ID)
    processes = [UserProcess(USER_ID, lambda: count_outcomes(directory)) for _ in range(1 if IS_CONTROL else 4)]
    counts = sum((process.get_result() for process in processes), collections.Counter())
    errors = {key: count for key, count in counts.items() if key[1] not in ("success", "ENOENT")}
    report_result(not errors, f"errors other than ENOENT in {sum(counts.values())} calls", errors, {})


run_test(test_rename_race, "--sites", "1")
