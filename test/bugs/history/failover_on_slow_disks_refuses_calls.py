#!/usr/bin/env python3
"""G15, G28: if all disks of a site are equally slow, a pause of one node for 2 s leaves its shards without a leader, also after its return.

Each sync takes --delay=MILLISECONDS, by default 700. Each node is paused (with --kill: killed) in turn, while the site is healthy. --control leaves that out.
"""
import sys, threading
from core_common import *
from history_common import *

DELAY_MS = next((int(argument[8:]) for argument in sys.argv if argument.startswith("--delay=")), 700)
OUTAGE_SECONDS, OBSERVATION_SECONDS = 2, 30
FAULT = ("kill", "start") if "--kill" in sys.argv else ("pause", "resume")


def check_failover(simulation, is_control):
    path, errors, durations, is_finished = Path(simulation.get_mount_point("vancouver-1"), "file"), [], [], threading.Event()
    path.touch()
    def repeat_chmod():
        while not is_finished.wait(0.2):
            start = time.monotonic()
            if error_name := get_outcome(path.chmod, 0o644):
                errors.append((start, error_name))
            durations.append(time.monotonic() - start)
    for node in simulation.nodes["vancouver"]:
        simulation.run_sim("node", "slow", node, "--disk-delay", f"{DELAY_MS}ms")
    thread = threading.Thread(target=repeat_chmod, daemon=True)
    thread.start()
    for node in simulation.nodes["vancouver"]:
        time.sleep(6)
        deadline = time.monotonic() + 60
        while any(each["state"] != "up" for each in simulation.get_status()["sites"][0]["nodes"]):
            assert time.monotonic() < deadline, "the site is not healthy after 60 s"
            time.sleep(1)
        if not is_control:
            simulation.run_sim("node", FAULT[0], node), time.sleep(OUTAGE_SECONDS), simulation.run_sim("node", FAULT[1], node)
        time.sleep(OBSERVATION_SECONDS)
        if errors:
            break
    is_finished.set(), thread.join()
    if errors:
        print(f"calls failed for {errors[-1][0] - errors[0][0]:.1f} s after an absence of {OUTAGE_SECONDS} s")
    return report_result(f"errors of {len(durations)} calls, of which the longest took {max(durations):.1f} s", sorted({name for _, name in errors}), [])


run_reproduction(check_failover, node_counts=(3,), mounts_per_site=1, shard_count=2, flags=["--lan-faults"])
