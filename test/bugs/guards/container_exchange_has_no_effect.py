#!/usr/bin/env python3
"""On a mount in its own PID namespace, an exchange that races with another mount's succeeds without effect (bug 404).

Both mounts exchange two files once per round, so each round must leave them as they were. A call that fails must
have no effect. There is no fault. With --control, both processes use the mount in the namespace.
"""
import ctypes
import multiprocessing
import os
import random
import time

from guards_common import *

ROUND_COUNT = 150
MAX_DELAY_SECONDS = 0.03
AT_FDCWD, RENAME_EXCHANGE = -100, 2
libc = ctypes.CDLL(None, use_errno=True)


def exchange_files(directory, barrier, success_count):
    random.seed()
    for _ in range(ROUND_COUNT):
        barrier.wait(60)
        time.sleep(random.uniform(0, MAX_DELAY_SECONDS))
        if libc.renameat2(AT_FDCWD, f"{directory}/a".encode(), AT_FDCWD, f"{directory}/b".encode(), RENAME_EXCHANGE) == 0:
            with success_count.get_lock():
                success_count.value += 1
        barrier.wait(60)


def test_exchanges(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "10ms")
    owner_directory = f"{simulation.get_mount_point('vancouver-1')}/shot"
    os.mkdir(owner_directory)
    write_file(f"{owner_directory}/a", b"0")
    write_file(f"{owner_directory}/b", b"1")
    simulation.run_roamfs("hold", owner_directory, "--at", "vancouver", check=True)
    with simulation.start_contained_mount("tokyo") as root:
        barrier, success_count = multiprocessing.Barrier(3), multiprocessing.Value("i", 0)
        for directory in (f"{root}/shot", f"{root}/shot" if IS_CONTROL else owner_directory):
            multiprocessing.get_context("fork").Process(target=exchange_files, args=(directory, barrier, success_count), daemon=True).start()
        lost_count = 0
        for _ in range(ROUND_COUNT):
            barrier.wait(60)
            barrier.wait(60)
            lost_count += (success_count.value - lost_count) % 2 != int(read_file(f"{owner_directory}/a"))
    report_result(lost_count == 0, f"exchanges without effect among {success_count.value} that succeeded", lost_count, 0)
    report_result(success_count.value == 2 * ROUND_COUNT, "exchanges that succeeded", success_count.value, 2 * ROUND_COUNT)


run_test(test_exchanges, "--sites", "2")
