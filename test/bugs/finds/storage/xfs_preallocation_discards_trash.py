#!/usr/bin/env python3
"""On XFS, a site that is 78% full must keep its trash, and one that is 92% full must accept saves (docs/trash.md, Space).

Three nodes have one data disk each. 25 files of 8 MiB are removed, and further files are saved. A node may discard trash only with less than
12% of its capacity available. --control uses ext4. It needs mkfs.xfs.
"""
from storage_common import *

FILE_SIZE, REMOVED_COUNT = 8 << 20, 25


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "4")
    for node in cluster.nodes.values():
        node.create_disks(700, 1, 1100)
        if not IS_CONTROL:
            disk = node.disks[path := f"{node.root}/disk1"]
            disk.unmount()
            run_command("mkfs.xfs", "-q", "-f", disk.image)
            disk.mount_at(path)
    cluster.start_cluster()
    mount, capacity_bytes = cluster.add_mount("tokyo"), cluster.get_status()["tokyo"]["capacity_bytes"]
    os.mkdir(shot := f"{mount.path}/shot")
    count_entries = lambda: len(json.loads(mount.run_roamfs("trash", "list", shot, "--json").stdout)["entries"] or [])
    for index in range(REMOVED_COUNT):
        write_file(f"{shot}/removed-{index}", generate_content(index, FILE_SIZE))
    for index in range(REMOVED_COUNT):
        os.unlink(f"{shot}/removed-{index}")
    time.sleep(32)  # The entries of files that were removed less than 27 s ago are discarded later.
    require_condition(count_entries() == REMOVED_COUNT, "the trash lacks entries before the saves")

    file_count, expected_count = 0, int(0.92 * capacity_bytes / FILE_SIZE)
    try:
        while file_count < expected_count:
            write_file(f"{shot}/{file_count}", generate_content(f"new{file_count}", FILE_SIZE))
            file_count += 1
            time.sleep(0.2)
            if file_count + REMOVED_COUNT == int(0.78 * capacity_bytes / FILE_SIZE):
                time.sleep(3)
                log_event(f"status shows a capacity of {cluster.get_status()['tokyo']['capacity_bytes'] >> 20} MiB, after {capacity_bytes >> 20} MiB at the start")
                report_result("entries in the trash with 78% of the capacity in use", count_entries(), REMOVED_COUNT)
    except OSError as error:
        log_event(f"a save has failed: {error}")
    report_result("saved files of 8 MiB, up to 92% of the capacity", file_count, expected_count)


run_reproduction(reproduce)
