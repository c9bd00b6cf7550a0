#!/usr/bin/env python3
"""A SEEK_END on a mapped file that another site has appended to is refused more than 5 s after the start of a cut (B5, G8).

With --control, the descriptor is O_RDONLY.
"""
import multiprocessing, os, time
from pathlib import Path
from core_common import get_outcome
from history_common import OpenFile, report_result, run_reproduction

ROUND_COUNT = 3


def append_repeatedly(path, seconds):
    deadline = time.monotonic() + seconds
    with open(path, "ab", 0) as file:
        while time.monotonic() < deadline:
            file.write(b"a" * 100), time.sleep(0.05)


def seek_until_refusal(path, flags):
    """Return the errno name, the call time and the return time of the first SEEK_END that fails."""
    file = OpenFile(path, flags)
    assert file.read_range("mmap", 0, 1) == b"a"
    while True:
        start, outcome = time.monotonic(), get_outcome(os.lseek, file.descriptor, 0, os.SEEK_END)
        end = time.monotonic()
        if isinstance(outcome, str):
            get_outcome(file.close_file)
            return outcome, start, end
        time.sleep(0.02)


def check_promise(simulation, is_control):
    owner, *remotes = (Path(simulation.get_mount_point(mount), "shot/log") for mount in ("vancouver-1", "tokyo-1", "tokyo-2"))
    owner.parent.mkdir(), owner.write_bytes(b"a" * 100)
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    refusals = []
    with multiprocessing.Pool(3) as pool:
        for _ in range(ROUND_COUNT):
            appends = pool.apply_async(append_repeatedly, (owner, 4))
            seeks = pool.starmap_async(seek_until_refusal, [(remote, os.O_RDONLY if is_control else os.O_RDWR) for remote in remotes], 1)
            time.sleep(2), simulation.run_sim("partition", "vancouver", "tokyo")
            cut_time = time.monotonic()
            refusals += [(outcome, round(end - max(start, cut_time), 1)) for outcome, start, end in seeks.get(70)]
            appends.get(), simulation.run_sim("heal"), time.sleep(4)
    print("error and seconds in the cut:", refusals)
    return report_result("late or wrong refusals", [each for each in refusals if each[0] != "EHOSTUNREACH" or each[1] > 5], [])


run_reproduction(check_promise, node_counts=(3, 3), shard_count=2, rtt_ms=40)
