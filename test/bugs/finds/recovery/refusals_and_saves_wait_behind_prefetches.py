#!/usr/bin/env python3
"""Saves and refusals must not wait for a mount's own prefetches while those fill a node's link (bug 607).

Trigger: tokyo's node sends at 100 Mbit/s. Each of its mounts reads a shot of small files of vancouver, which another mount has read
before, so its prefetches ask for the whole shot at once. Meanwhile it saves small files, and looks up a name at london, which is cut off.
A save must take under 3 s, and the refusal under 5 s. With --control, nothing reads the shot.
"""
import errno
import os
import subprocess
import time

from recovery_common import (Canary, Cluster, enter_network_namespace, limit_node_send_rate, log_message, parse_arguments, report_result,
                             run_in_processes, write_file)

MOUNT_COUNT, DIRECTORY_COUNT, FILES_PER_DIRECTORY, FILE_BYTES = 16, 30, 20, 60_000
SAVE_LIMIT_SECONDS, REFUSAL_LIMIT_SECONDS = 3, 5
TOPOLOGY = ('shards = 4\n[[sites]]\nname = "vancouver"\nnodes = 1\nmounts = 1\n[[sites]]\nname = "london"\nnodes = 1\nmounts = 1\n'
            f'[[sites]]\nname = "tokyo"\nnodes = 1\nmounts = {MOUNT_COUNT + 1}\n')
SHOT_PATHS = [f"vancouver/{directory}/{file}.usd" for directory in range(DIRECTORY_COUNT) for file in range(FILES_PER_DIRECTORY)]


def start_reader(mount_path: str) -> subprocess.Popen:
    return subprocess.Popen(["cat", *SHOT_PATHS], cwd=mount_path, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def main() -> None:
    enter_network_namespace()
    arguments = parse_arguments(__doc__)
    failures = []
    with Cluster(topology=TOPOLOGY, timeout=300) as cluster:
        for site in ("vancouver", "london", "tokyo"):
            directory = cluster.get_mount_path(f"{site}-1") + f"/{site}"
            os.mkdir(directory)
            assert cluster.run_command("hold", directory, "--at", site)[0] == 0
        for path in SHOT_PATHS:
            path = cluster.get_mount_path("vancouver-1") + f"/{path}"
            os.makedirs(os.path.dirname(path), exist_ok=True)
            write_file(path, os.urandom(FILE_BYTES))
        assert start_reader(cluster.get_mount_path(f"tokyo-{MOUNT_COUNT + 1}")).wait() == 0
        mount_paths = [cluster.get_mount_path(f"tokyo-{index + 1}") for index in range(MOUNT_COUNT)]
        canaries = [Canary(f"{mount_path}/tokyo/{index}", directory_count=1) for index, mount_path in enumerate(mount_paths)]
        time.sleep(12)  # The first reader's mount stores its working set.
        limit_node_send_rate(cluster.get_processes()["node-tokyo-1"], 100)
        readers = [] if arguments.control else [start_reader(mount_path) for mount_path in mount_paths]
        time.sleep(4)
        cluster.run_sim("partition", "london", "vancouver,tokyo")

        def measure_refusal(index: int) -> float:
            start = time.monotonic()
            try:
                os.stat(f"{mount_paths[index]}/london/absent")
            except OSError as error:
                assert error.errno == errno.EHOSTUNREACH, error
            return round(time.monotonic() - start, 1)

        refusals = run_in_processes(measure_refusal, MOUNT_COUNT)
        time.sleep(5)
        slowest_save = max(canary.get_max_seconds() for canary in canaries)
        log_message(f"seconds until a refusal: {refusals}; slowest save: {slowest_save:.1f} s; readers that still run: {sum(reader.poll() is None for reader in readers)}")
        if any(isinstance(result, str) or result > REFUSAL_LIMIT_SECONDS for result in refusals):
            failures.append(f"refusals took {refusals} s; expected at most {REFUSAL_LIMIT_SECONDS} s")
        if slowest_save > SAVE_LIMIT_SECONDS or any(canary.error_count.value for canary in canaries):
            failures.append(f"a save failed, or took {slowest_save:.1f} s; expected at most {SAVE_LIMIT_SECONDS} s")
        for canary in canaries:
            canary.stop_process()
        for reader in readers:
            reader.kill()
    report_result(failures)


if __name__ == "__main__":
    main()
