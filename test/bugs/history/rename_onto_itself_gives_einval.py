#!/usr/bin/env python3
"""X1: rename(x, x) gives EINVAL while another mount replaces x by a rename. With --control, the same mount replaces it."""
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from core_common import get_outcome
from history_common import *

DURATION_SECONDS, DIRECTORY_COUNT = 20, 3


def repeat_self_rename(directory, deadline):
    outcomes = Counter()
    while time.monotonic() < deadline:
        outcomes[get_outcome(os.rename, directory / "x", directory / "x")] += 1
    return outcomes


def repeat_replacement(source, deadline):
    while time.monotonic() < deadline:
        source.touch(), source.rename(source.with_name("x"))


def check_promise(simulation, is_control):
    local, remote = (Path(simulation.get_mount_point(mount)) for mount in simulation.mounts)
    names, deadline = list(map(str, range(DIRECTORY_COUNT))), time.monotonic() + DURATION_SECONDS
    for name in names:
        (local / name).mkdir(), (local / name / "x").touch()
    with ProcessPoolExecutor(3 * DIRECTORY_COUNT) as executor:
        replacers = [executor.submit(repeat_replacement, (local if is_control else remote) / name / source, deadline) for name in names for source in "ab"]
        outcomes = sum(executor.map(repeat_self_rename, [local / name for name in names], [deadline] * DIRECTORY_COUNT), Counter())
        for replacer in replacers:
            replacer.result()
    return report_result(f"errors beside {outcomes.pop(None, 0)} successful renames", dict(outcomes), {})


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=2, shard_count=2)
