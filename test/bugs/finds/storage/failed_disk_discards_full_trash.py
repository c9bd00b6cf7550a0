#!/usr/bin/env python3
"""A disk that fails for 10 s must cost a site whose disks are 70% trash no entry (S28, S34).

Four nodes have two data disks each. One disk of one node fails; with --two-disks both do. --control leaves the failure out.
"""
from storage_common import *

FILE_LENGTH = 4 << 20


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "----"}, "--shards", "16")
    for node in cluster.nodes.values():
        node.create_disks(600, 2, 250)
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    os.mkdir(shot := f"{mount.path}/shot")
    for index in range(int(0.7 * cluster.get_status()["tokyo"]["capacity_bytes"] / FILE_LENGTH)):
        write_file(f"{shot}/scene", generate_content(index, FILE_LENGTH))
    count_entries = lambda: len(json.loads(mount.run_roamfs("trash", "list", shot, "--json").stdout)["entries"])
    time.sleep(6)
    expected_count = count_entries()
    disks = [(path, disk) for path, disk in cluster.nodes["tokyo-3"].disks.items() if "/disk" in path][:0 if IS_CONTROL else 2 if "--two-disks" in sys.argv else 1]
    for _, disk in disks:
        disk.shut_down()
    time.sleep(5)
    write_file(f"{shot}/new", generate_content("new", 100_000))
    time.sleep(5)
    for path, disk in disks:
        disk.unmount()
        time.sleep(1.5)
        disk.mount_at(path)
    require_condition(wait_until(cluster.is_healthy, 60), "the site is not healthy 60 s after the disk's return")
    time.sleep(5)
    report_result("entries in the trash", count_entries(), expected_count)


run_reproduction(reproduce)
