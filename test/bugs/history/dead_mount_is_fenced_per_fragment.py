#!/usr/bin/env python3
"""One dead mount stalls one call of another mount for many lease durations (G35, G28).

A mount dies while it unpacks a tree, so it has the write leases of several nested directories and of its open
files. The owner probes it for 3 s for each fragment separately, although it has just fenced the same mount.
One stat of a path with 5 such directories takes 18 s, and "ls -l" takes 3 s for each open file.
With --control, the mount has released all leases but that of one file when it dies.
With --watchdog, its watchdog dies too, as in a power loss, so nothing reports the exit.
"""
import json, os, signal, subprocess, sys, time
from pathlib import Path
from history_common import report_result, run_reproduction

DIRECTORY_DEPTH, OPEN_FILE_COUNT, MAX_DURATION = 5, 6, 6


def measure_duration(function):
    start = time.monotonic()
    function()
    return round(time.monotonic() - start, 1)


def check_promise(simulation, is_control):
    writer_root, reader_root = simulation.get_mount_point("vancouver-1"), simulation.get_mount_point("vancouver-2")
    mounts = json.loads(simulation.run_sim("status", "--json"))["sites"][0]["mounts"]
    writer_pid = next(mount["pid"] for mount in mounts if mount["id"] == "vancouver-1")
    os.mkdir(f"{writer_root}/logs")
    descriptors = [os.open(f"{writer_root}/logs/{index}", os.O_WRONLY | os.O_CREAT) for index in range(1 if is_control else OPEN_FILE_COUNT)]
    path = ""
    for level in range(DIRECTORY_DEPTH):
        path += f"/level{level}"
        os.mkdir(writer_root + path)
        with open(f"{writer_root}{path}/saved", "w") as file:
            file.write("saved")
    descriptors.append(os.open(f"{writer_root}{path}/open", os.O_WRONLY | os.O_CREAT))
    time.sleep(2 if is_control else 0.3)  # A directory's write lease ends 1 s after its last create.
    for descriptor in descriptors:
        os.write(descriptor, b"unsaved")
    if "--watchdog" in sys.argv:
        os.kill(writer_pid, signal.SIGSTOP)  # It would restart its watchdog.
        for child_pid in "".join(children.read_text() for children in Path(f"/proc/{writer_pid}/task").glob("*/children")).split():
            os.kill(int(child_pid), signal.SIGKILL)
    os.kill(writer_pid, signal.SIGKILL)  # A subprocess would close its copies of descriptors, which saves the files.
    stat_duration = measure_duration(lambda: os.stat(f"{reader_root}{path}/open"))
    listing_duration = measure_duration(lambda: subprocess.run(["ls", "-l", f"{reader_root}/logs"], check=True, stdout=subprocess.DEVNULL))
    for descriptor in descriptors:
        os.closerange(descriptor, descriptor + 1)  # It ignores the error of the dead mount.
    return all([report_result(f"one stat took {stat_duration} s; at most {MAX_DURATION} s", stat_duration <= MAX_DURATION, True),
                report_result(f"a later ls -l took {listing_duration} s; at most {MAX_DURATION} s", listing_duration <= MAX_DURATION, True)])


run_reproduction(check_promise, node_counts=(3,))
