#!/usr/bin/env python3
"""`node drain` must wait for an offline disk that has the last replicas, also after a copy was cancelled (O43, O13, O14).

tokyo-1 has the last replicas of 20 files, because the data disks of tokyo-2 and tokyo-3 were replaced while its own is unmounted.
The operator adds tokyo-4 and drains tokyo-1, which waits. The operator cancels that, drains tokyo-4 for 10 s of maintenance,
drains tokyo-1 again, and removes it if that succeeds.
After the return of the intact disk, all files must be readable. --control only repeats the drain of tokyo-1.
"""
from storage_common import *

FILE_COUNT, FILE_LENGTH = 20, 100_000


def try_drain(cluster, node):
    try:
        result = cluster.run_admin("node", "drain", node.name, timeout=15, check=False)
    except subprocess.TimeoutExpired:
        log_event("the drain still waits after 15 s")
        return False
    log_event(f"the drain exits with {result.returncode}:", result.stdout.strip(), result.stderr.strip())
    return result.returncode == 0


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "2", "--trash-retention", "0")
    nodes = list(cluster.nodes.values())
    for node in nodes:
        node.create_disks(1600, 1, 1600)
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    for index in range(FILE_COUNT):
        write_file(f"{mount.path}/{index}", generate_content(index, FILE_LENGTH))
    time.sleep(5)
    require_condition(wait_until(cluster.is_healthy, 60), "the site is not healthy after 60 s")

    holder, holder_disk = nodes[0], nodes[0].disks[f"{nodes[0].root}/disk1"]
    for node in nodes:
        node.disks[f"{node.root}/disk1"].shut_down()
    for node in nodes:
        node.disks[f"{node.root}/disk1"].unmount()
    for node in nodes[1:]:
        node.add_disk("disk1", 1600)
    added = cluster.add_node("tokyo")
    added.create_disks(1600, 1, 1600)
    added.start_node()
    time.sleep(5)

    require_condition(not try_drain(cluster, holder), "the first drain has not waited")
    if not IS_CONTROL:
        cluster.run_admin("node", "drain", "--cancel", holder.name)
        require_condition(try_drain(cluster, added), "the drain of the added node has not ended")
    time.sleep(10)
    if not IS_CONTROL:
        cluster.run_admin("node", "drain", "--cancel", added.name)
    is_drained = try_drain(cluster, holder)
    report_result("success of the second drain", is_drained, False)
    if is_drained:
        log_event("node remove exits with", cluster.run_admin("node", "remove", holder.name, check=False).returncode)
    holder_disk.mount_at(f"{holder.root}/disk1")

    def is_readable(index):
        try:
            return read_file(f"{mount.path}/{index}") == generate_content(index, FILE_LENGTH)
        except OSError:
            return False

    time.sleep(10)
    mount.restart_mount()
    report_result("unreadable files after the return of the disk", sum(not is_readable(index) for index in range(FILE_COUNT)), 0)


run_reproduction(reproduce)
