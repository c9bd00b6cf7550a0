#!/usr/bin/env python3
"""`fsck` must end, and name the disk, when a disk stops answering reads (issue 45, rule 4; docs/operations.md § fsck, `disk_problems`).

The image of one of tokyo-3's two data disks is on a file system that is frozen, so the loop device completes neither writes nor reads.
`fsck` then starts on 60 files, and must end within 75 s. --control leaves out the stall.
"""
from storage_common import *

TIMEOUT_S = int(os.environ.get("FSCK_TIMEOUT_S", 75))


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "4")
    for node in cluster.nodes.values():
        node.create_disks(1600, 2, 1600)
    node = cluster.nodes["tokyo-3"]
    disk_path, backing = f"{node.root}/disk1", node.add_disk("backing", 1600)
    node.disks.pop(disk_path).unmount()
    disk = node.disks[disk_path] = Disk(f"{backing.path}/image", 1500)
    disk.mount_at(disk_path)
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    for index in range(60):
        write_file(f"{mount.path}/{index}", generate_content(index, 700_000))
    time.sleep(3)
    node.stop_process(signal.SIGTERM)
    disk.unmount()  # This empties the page cache of the disk.
    disk.mount_at(disk_path)
    node.start_node()
    time.sleep(4)
    require_condition(wait_until(cluster.is_healthy, 30), "the site is not healthy after 30 s")
    if not IS_CONTROL:
        run_command("fsfreeze", "-f", backing.path)
    writer = subprocess.Popen(["sh", "-c", 'touch -c "$0" && sync -f "$0"', disk_path])  # It blocks the queue of the loop device.
    try:
        time.sleep(1)
        try:
            result = cluster.run_admin("fsck", check=False, timeout=TIMEOUT_S)
            log_event(result.returncode, result.stdout[-400:], result.stderr)
        except subprocess.TimeoutExpired:
            result = None
        log_event("disks of tokyo-3:", [(status["state"], status.get("error")) for status in cluster.get_status()["tokyo"]["nodes"][2].get("disks", [])])
        report_result(f"fsck has ended within {TIMEOUT_S} s", result is not None, True)
    finally:
        run_command("fsfreeze", "-u", backing.path, check=False)
        writer.wait(30)


run_reproduction(reproduce)
