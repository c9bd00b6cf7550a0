#!/usr/bin/env python3
"""The calls of an evicted mount must give EHOSTUNREACH within 5 s.

docs/clients.md, evict: its calls give EHOSTUNREACH. docs/guarantees.md: a mount that cannot reach the owner gets that within 5 s.

Load: 8 mounts each look up missing names in 8 directories, on one thread per directory, for 30 s.
Trigger: all 8 are evicted. The nodes' network has a delay of --lan-delay.
With --control, the nodes are killed instead.
"""
import concurrent.futures
import os
import time

from recovery_common import Cluster, log_message, parse_arguments, report_result, run_in_processes

MOUNT_COUNT, DIRECTORY_COUNT, LOAD_SECONDS, MAX_SECONDS = 8, 8, 30, 5.5
TOPOLOGY = "shards = 4\n" + "".join(f'[[sites]]\nname = "{name}"\nnodes = 3\nmounts = {count}\n' for name, count in [("vancouver", 1), ("tokyo", MOUNT_COUNT)])


def main():
    arguments = parse_arguments(__doc__, lambda parser: parser.add_argument("--lan-delay", default="60ms"))
    with Cluster("--lan-faults", topology=TOPOLOGY, timeout=115) as cluster:
        for index in range(DIRECTORY_COUNT):
            os.mkdir(f"{cluster.get_mount_path('vancouver-1')}/{index}")
        for number in 1, 2, 3:
            cluster.run_sim("node", "slow", f"tokyo-{number}", "--network-delay", arguments.lan_delay)
        end = time.monotonic() + LOAD_SECONDS

        def measure_lookups(directory):
            max_seconds = 0
            while (start := time.monotonic()) < end:
                os.path.exists(f"{directory}/{start}")
                max_seconds = max(max_seconds, time.monotonic() - start)
                time.sleep(0.2)
            return round(max_seconds, 1)

        def run_process(index):
            if index < MOUNT_COUNT:
                directories = [f"{cluster.get_mount_path(f'tokyo-{index + 1}')}/{number}" for number in range(DIRECTORY_COUNT)]
                return max(concurrent.futures.ThreadPoolExecutor(DIRECTORY_COUNT).map(measure_lookups, directories))
            time.sleep(2)
            for number in range(1, 4 if arguments.control else MOUNT_COUNT + 1):
                if arguments.control:
                    cluster.run_sim("node", "kill", f"tokyo-{number}")
                else:
                    status, output, _ = cluster.run_command("evict", f"tokyo-{number}", "--site", "tokyo", *cluster.get_admin_flags())
                    assert status == 0, output
            return 0

        *durations, fault_result = run_in_processes(run_process, MOUNT_COUNT + 1)
        assert fault_result == 0, fault_result
    log_message("longest lookup of each mount:", durations)
    report_result([f"a lookup took {max(durations)} s; expected a refusal within 5 s"] if max(durations) > MAX_SECONDS else [])


if __name__ == "__main__":
    try:
        main()
    except Exception as error:
        print(f"ERROR: {error!r}")
        raise SystemExit(2)
