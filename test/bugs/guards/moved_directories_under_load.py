#!/usr/bin/env python3
"""Directories in use are moved by another mount while this one keeps changing their parents (bug 410).

After each move, a process in the directory makes one call on the new name, and checks ".." and flock(2). There is no fault.
No call may answer wrongly, and at most 3% of the rounds may give ESTALE. The second run has a mount that cannot see the processes.
With --control, the same mount moves the directories.
"""
import collections
import fcntl
import itertools
import multiprocessing
import os
import random
import time

from guards_common import *

PARENT_COUNT, USER_COUNT, DURATION_SECONDS = 3, 3, 20
MIN_CORRECT_SHARE = 0.97


def change_parents(mount, index, deadline):
    paths = itertools.cycle(f"{mount}/{parent}/file{index}" for parent in range(PARENT_COUNT))
    path = next(paths)
    write_file(path, b"")
    while time.monotonic() < deadline:
        os.rename(path, path := next(paths))
        time.sleep(random.uniform(0, 0.02))


def check_directory(path):
    """Return what is wrong with the working directory, whose path is path."""
    if os.stat("..").st_ino != os.stat(os.path.dirname(path)).st_ino:
        return "wrong parent"
    with contextlib.ExitStack() as stack:
        for name in (".", path):
            stack.callback(os.close, descriptor := os.open(name, os.O_RDONLY))
            outcome = get_errno_name(fcntl.flock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    return "flock granted twice" if outcome == "success" else None


def use_directory(mount, other_mount, index, deadline):
    random.seed(index)
    outcomes, parent = collections.Counter(), 0

    def draw_move(mover):
        nonlocal parent
        source, parent = parent, (parent + random.randrange(1, PARENT_COUNT)) % PARENT_COUNT
        try:
            os.rename(f"{mover}/{source}/shot{index}", f"{mover}/{parent}/shot{index}")
        except OSError:
            parent = source
            raise

    os.mkdir(f"{mount}/0/shot{index}")
    while time.monotonic() < deadline:
        try:
            os.chdir(f"{mount}/{parent}/shot{index}")
            draw_move(other_mount)
            random.choice([os.listdir, lambda path: get_errno_name(os.mkdir, path), lambda _: draw_move(mount), len])(f"{mount}/{parent}/shot{index}")
            outcomes[check_directory(f"{mount}/{parent}/shot{index}") or "correct"] += 1
        except OSError as error:
            outcomes[errno.errorcode[error.errno]] += 1
    return outcomes


def count_outcomes(mount, other_mount):
    other_mount = mount if IS_CONTROL else other_mount
    for parent in range(PARENT_COUNT):
        os.makedirs(f"{mount}/{parent}")
    deadline = time.monotonic() + DURATION_SECONDS
    with multiprocessing.get_context("fork").Pool(2 * USER_COUNT) as pool:
        changes = pool.starmap_async(change_parents, [(mount, index, deadline) for index in range(2)], 1)
        outcomes = sum(pool.starmap(use_directory, [(mount, other_mount, index, deadline) for index in range(USER_COUNT)], 1), collections.Counter())
        changes.get()
    return dict(outcomes)


def report_outcomes(description, outcomes):
    is_ok = set(outcomes) - {"ESTALE"} == {"correct"} and outcomes["correct"] >= MIN_CORRECT_SHARE * sum(outcomes.values())
    report_result(is_ok, description, outcomes, f"no wrong answer, and {MIN_CORRECT_SHARE:.0%} correct ones")


def test_moves(simulation):
    other_mount = simulation.get_mount_point("vancouver-1")
    outcomes = count_outcomes(simulation.get_mount_point("vancouver-2") + "/host", other_mount + "/host")
    report_outcomes("outcomes", outcomes)
    with simulation.start_contained_mount("vancouver") as root:
        outcomes = count_outcomes(root + "/container", other_mount + "/container")
    report_outcomes("outcomes in a container", outcomes)


run_test(test_moves, "--sites", "1", "--mounts-per-site", "2")
