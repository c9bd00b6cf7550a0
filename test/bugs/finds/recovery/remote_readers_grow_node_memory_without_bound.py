#!/usr/bin/env python3
"""A node's memory must stay bounded when its readers ask for more of another site's data than its links carry (bug 903).

Trigger: each of 16 mounts at tokyo reads 8 different files of 24 MiB of vancouver at once. tokyo's only node sends at --mbit.
Its RSS may grow by 1 GiB. With --control, each mount reads its files one after another.
"""
import os
import subprocess
import time

from recovery_common import Cluster, enter_network_namespace, limit_node_send_rate, log_message, parse_arguments, read_status_mib, report_result, write_file

MOUNT_COUNT, FILES_PER_MOUNT, FILE_BYTES = 16, 8, 24 << 20
LIMIT_MIB, READ_SECONDS = 1024, 20
TOPOLOGY = f'shards = 4\n[[sites]]\nname = "vancouver"\nnodes = 1\nmounts = 1\n[[sites]]\nname = "tokyo"\nnodes = 1\nmounts = {MOUNT_COUNT}\n'


def main() -> None:
    enter_network_namespace()
    arguments = parse_arguments(__doc__, lambda parser: parser.add_argument("--mbit", type=int, default=1000))
    with Cluster(topology=TOPOLOGY, timeout=300) as cluster:
        source, content = cluster.get_mount_path("vancouver-1") + "/shot", os.urandom(FILE_BYTES)
        os.mkdir(source)
        assert cluster.run_command("hold", source, "--at", "vancouver")[0] == 0
        for index in range(MOUNT_COUNT * FILES_PER_MOUNT):
            os.mkdir(f"{source}/{index}")
            write_file(f"{source}/{index}/cache.abc", content)
        node = cluster.get_processes()["node-tokyo-1"]
        limit_node_send_rate(node, arguments.mbit)
        idle_mib, readers = read_status_mib(node["pid"]), []
        for index in range(0, MOUNT_COUNT * FILES_PER_MOUNT, FILES_PER_MOUNT if arguments.control else 1):
            shot_path = cluster.get_mount_path(f"tokyo-{index // FILES_PER_MOUNT + 1}") + "/shot"
            paths = [f"{shot_path}/{index + offset}/cache.abc" for offset in range(FILES_PER_MOUNT if arguments.control else 1)]
            readers.append(subprocess.Popen(["cat", *paths], stdout=subprocess.DEVNULL))
        time.sleep(READ_SECONDS)
        growth_mib, statuses = read_status_mib(node["pid"], "VmHWM") - idle_mib, {reader.poll() for reader in readers}
        log_message(f"the node's RSS grew from {idle_mib} MiB by {growth_mib} MiB; exit statuses of the readers: {statuses}")
        for reader in readers:
            reader.kill()
    failures = [f"{MOUNT_COUNT} reading mounts raised the node's RSS by {growth_mib} MiB; expected at most {LIMIT_MIB} MiB"] if growth_mib > LIMIT_MIB else []
    report_result(failures + ([f"readers have failed: {statuses}"] if statuses - {None, 0} else []))


if __name__ == "__main__":
    main()
