#!/usr/bin/env python3
"""At SIGTERM, a mount discards the stores that the kernel has written back to it, and exits with 0 (bug 735).

Processes at two sites keep changing one file, one of them through a mapping. There is no fault. With --control, that one ends first.
"""
import subprocess
import sys
import time

from guards_common import *

ROUND_COUNT = 6
STORER_SOURCE = """
import itertools, mmap, os, sys, time
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
for count in itertools.count():
    mapping[count * 4099 % len(mapping)] = count % 256
    time.sleep(0.001)
"""


def test_sigterm(simulation):
    path = f"{simulation.get_mount_point('vancouver-1')}/cache"
    write_file(path, os.urandom(1 << 20))
    simulation.run_roamfs("hold", path, "--at", "vancouver", check=True)
    outcomes = []
    for index in range(ROUND_COUNT):
        mount_point = simulation.start_mount(f"mount{index}", "tokyo")
        storers = [subprocess.Popen([sys.executable, "-c", STORER_SOURCE, name], stderr=subprocess.DEVNULL) for name in (f"{mount_point}/cache", path)]
        time.sleep(1.5 + index / 7)
        if IS_CONTROL:
            storers[0].kill()
            storers[0].wait()
        (mount := simulation.mount_processes[-1][0]).terminate()
        outcomes.append((mount.wait(60), b"discarded" in read_file(f"{simulation.directory}/mount{index}.log")))
        for storer in storers:
            storer.kill()
            storer.wait()
    report_result(set(outcomes) == {(0, False)}, "exit statuses, and whether stores were discarded", outcomes, (0, False))


run_test(test_sigterm, "--sites", "2")
