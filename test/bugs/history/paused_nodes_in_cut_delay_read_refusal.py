#!/usr/bin/env python3
"""A read of file data waits for a cut, and nodes of its own site stop answering meanwhile. Its refusal takes over 5 s.

All three nodes of tokyo are paused 2.8 s into the cut.
--kill kills them instead. --one-node pauses each node alone, in turn. With --control, they keep running.
"""
import errno, os, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from history_common import report_result, run_reproduction

FAULT, REMEDY = ("kill", "start") if "--kill" in sys.argv else ("pause", "resume")
FAULT_DELAY_SECONDS = 2.8


def time_read(descriptor):
    start = time.monotonic()
    try:
        os.pread(descriptor, 4096, 30 << 20)
    except OSError as error:
        return errno.errorcode[error.errno], round(time.monotonic() - start, 1)
    return "success", round(time.monotonic() - start, 1)


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(f"{site}-1"), "shot") for site in simulation.sites)
    owner.mkdir()
    simulation.run_roamfs("hold", owner, "--at", "vancouver").check_returncode()
    node_groups = [[node] for node in simulation.nodes["tokyo"]] * 3 if "--one-node" in sys.argv else [simulation.nodes["tokyo"]] * 3
    outcomes = []
    for index, nodes in enumerate(node_groups):
        nodes = [] if is_control else nodes
        (owner / str(index)).mkdir(), (owner / f"{index}/frame").write_bytes(os.urandom(32 << 20))
        with open(remote / f"{index}/frame", "rb") as frame, ThreadPoolExecutor(4) as pool:
            simulation.run_sim("partition", "vancouver", "tokyo")
            call = pool.submit(time_read, frame.fileno())
            time.sleep(FAULT_DELAY_SECONDS)
            list(pool.map(lambda node: simulation.run_sim("node", FAULT, node), nodes))
            outcomes.append(call.result())
            list(pool.map(lambda node: simulation.run_sim("node", REMEDY, node), nodes))
            simulation.run_sim("heal"), time.sleep(6)
    print("outcome and seconds of each read:", outcomes)
    return report_result("reads without a refusal in 5 s", [each for each in outcomes if each[0] != "EHOSTUNREACH" or each[1] > 5], [])


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
