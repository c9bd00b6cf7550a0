#!/usr/bin/env python3
"""No save may be confirmed on empty mount points, also if they are on another file system than the root (O44).

Each of three nodes has its mount points on a file system of its own, like /srv. All nodes reboot, and start before their data disks are mounted.
A save may fail then. After the disks are mounted, each confirmed file must be readable. --control mounts the disks before the start.
"""
from storage_common import *

FILE_LENGTH = 500_000


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "4")
    nodes = list(cluster.nodes.values())
    for node in nodes:
        node.create_disks(1600)
        parent = Disk(f"{node.root}/srv.img", 1600)
        parent.mount_at(f"{node.root}/srv")
        node.disks[f"{node.root}/srv/1"] = Disk(f"{node.root}/disk.img", 1600)
        node.disks[f"{node.root}/srv/1"].mount_at(f"{node.root}/srv/1")
        node.disk_flags = ["--metadata-dir", f"{node.root}/data", "--data", f"{node.root}/srv/1"]
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    write_file(f"{mount.path}/0", generate_content(0, FILE_LENGTH))
    saved_indexes = [0]

    cluster.cut_power(nodes)
    late_disks = {} if IS_CONTROL else {f"{node.root}/srv/1": node.disks.pop(f"{node.root}/srv/1") for node in nodes}
    cluster.restore_power(nodes)
    time.sleep(10)
    try:
        write_file(f"{mount.path}/1", generate_content(1, FILE_LENGTH))
        saved_indexes.append(1)
    except OSError as error:
        log_event("the save is refused:", error)
    for path, disk in late_disks.items():
        disk.mount_at(path)
    time.sleep(5)
    mount.restart_mount()

    def is_readable(index):
        try:
            return read_file(f"{mount.path}/{index}") == generate_content(index, FILE_LENGTH)
        except OSError:
            return False

    report_result("unreadable files after the disks are mounted", [index for index in saved_indexes if not is_readable(index)], [])
    write_file(f"{mount.path}/2", generate_content(2, FILE_LENGTH))


run_reproduction(reproduce)
