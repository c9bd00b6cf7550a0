#!/usr/bin/env python3
"""One link flaps while a third site could relay throughout, and reads of remote file data give EHOSTUNREACH.

With --short, the outages are shorter, and the reads begin with the first one. With --control, the link stays down.
"""
import errno, multiprocessing, os, sys, time
from pathlib import Path
from history_common import MIB, report_result, run_reproduction

UP_SECONDS, FLAP_SECONDS = 0.4, 40
DOWN_SECONDS, FILE_COUNT, FILE_LENGTH, DELAY_SECONDS, RTT_MS = (1.3, 40, 4 * MIB, 0, 150) if "--short" in sys.argv else (1.8, 20, 16 * MIB, 8, 200)


def flap_link(simulation, is_control, deadline):
    while time.monotonic() < deadline:
        simulation.run_sim("link", "vancouver", "tokyo", "--down"), time.sleep(DOWN_SECONDS)
        if not is_control:
            simulation.run_sim("link", "vancouver", "tokyo", "--up"), time.sleep(UP_SECONDS)


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot") for mount in ("vancouver-1", "tokyo-1"))
    for index in range(FILE_COUNT):
        (owner / str(index)).mkdir(parents=True), (owner / f"{index}/file").write_bytes(os.urandom(FILE_LENGTH))
    simulation.run_roamfs("hold", owner, "--at", "vancouver").check_returncode()
    deadline, outcomes = time.monotonic() + FLAP_SECONDS, []
    process = multiprocessing.Process(target=flap_link, args=(simulation, is_control, deadline))
    process.start(), time.sleep(DELAY_SECONDS)  # Prefetching would otherwise bring all files in the first contact.
    while time.monotonic() < deadline and len(outcomes) < FILE_COUNT:
        start, error_name = time.monotonic(), None
        try:
            (remote / f"{len(outcomes)}/file").read_bytes()
        except OSError as error:
            error_name = errno.errorcode[error.errno]
        outcomes.append((round(time.monotonic() - start, 1), error_name))
    process.join(), simulation.run_sim("heal")
    print("seconds and error of each read:", outcomes)
    return report_result("reads that failed or took 10 s", [each for each in outcomes if each[1] or each[0] >= 10], [])


run_reproduction(check_promise, mounts_per_site=1, shard_count=2, rtt_ms=RTT_MS)
