#!/usr/bin/env python3
"""On a flapping link, a refusal must come within 5 s, also when a node has just resumed from a short pause.

docs/guarantees.md: "On a link that flaps, outages of at least 0.5 s add up". CHANGELOG.md: the 5 s also hold when a node resumes.

Load: on idle nodes, the link is down for 1.2 s and up for 0.2 s in turn. Four calls start with the first outage.
Trigger: one node is paused for 0.35 s, until 0.5 s before the first outage. Each node of the owner's site has one round,
because only the gateways matter. With --control, no node is paused.
"""
import concurrent.futures
import errno
import os
import time

from recovery_common import Cluster, log_message, parse_arguments, read_file, report_result, write_file

CALL_COUNT, OUTAGE_COUNT, MAX_SECONDS = 4, 7, 5
OUTAGE_SECONDS, CONTACT_SECONDS, PAUSE_SECONDS = 1.2, 0.2, 0.35
TOPOLOGY = "shards = 4\n" + "".join(f'[[sites]]\nname = "{name}"\nnodes = 3\nmounts = 1\n' for name in ("vancouver", "tokyo"))


def measure_call(directory, is_rename):
    start = time.monotonic()
    try:
        if is_rename:
            os.rename(directory + "/a/b/file", directory + "/renamed")
        else:
            read_file(directory + "/a/b/file")
        result = "success"
    except OSError as error:
        result = errno.errorcode[error.errno]
    return result, round(time.monotonic() - start, 1)


def main():
    arguments, failures = parse_arguments(__doc__), []
    with Cluster(topology=TOPOLOGY, timeout=110) as cluster, concurrent.futures.ThreadPoolExecutor(CALL_COUNT) as executor:
        owner_path, remote_path = cluster.get_mount_path("vancouver-1"), cluster.get_mount_path("tokyo-1")
        for node in "vancouver-1", "vancouver-2", "vancouver-3":
            for index in range(CALL_COUNT):
                os.makedirs(f"{owner_path}/{node}/{index}/a/b")
                write_file(f"{owner_path}/{node}/{index}/a/b/file", os.urandom(300000))
            time.sleep(5)
            if not arguments.control:
                cluster.run_sim("node", "pause", node)
                time.sleep(PAUSE_SECONDS)
                cluster.run_sim("node", "resume", node)
            time.sleep(0.5)
            calls = []
            for _ in range(OUTAGE_COUNT):
                cluster.run_sim("partition", "vancouver", "tokyo")
                calls = calls or [executor.submit(measure_call, f"{remote_path}/{node}/{index}", index % 2) for index in range(CALL_COUNT)]
                time.sleep(OUTAGE_SECONDS)
                cluster.run_sim("heal")
                time.sleep(CONTACT_SECONDS)
            results = [call.result() for call in calls]
            log_message(node, results)
            if any(seconds > MAX_SECONDS for _, seconds in results):
                failures.append(f"round of {node}: {results}; expected each result within {MAX_SECONDS} s")
    report_result(failures)


if __name__ == "__main__":
    try:
        main()
    except Exception as error:
        print(f"ERROR: {error!r}")
        raise SystemExit(2)
