#!/usr/bin/env python3
"""A node must start without a disk whose reads do not return (docs/operations.md § Several disks: "A start waits 3 s for each disk"; G3).

tokyo-3 is stopped. The image of one of its two data disks is on a file system that is then frozen, so the loop device completes neither writes nor
reads. The node must be up 30 s after its start. --control leaves out the stall.
"""
import glob

from storage_common import *


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "2")
    for node in cluster.nodes.values():
        node.create_disks(1600, 2, 1600)
    node = cluster.nodes["tokyo-3"]
    disk_path, backing = f"{node.root}/disk2", node.add_disk("backing", 1600)
    node.disks.pop(disk_path).unmount()
    disk = node.disks[disk_path] = Disk(f"{backing.path}/image", 1500)
    disk.mount_at(disk_path)
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    for index in range(20):
        write_file(f"{mount.path}/{index}", generate_content(index, 100_000))
    node.stop_process(signal.SIGTERM)
    disk.unmount()  # This empties the caches of the disk, as a reboot does.
    disk.mount_at(disk_path)
    if not IS_CONTROL:
        run_command("fsfreeze", "-f", backing.path)
    # This write blocks the queue of the loop device, and reads no directory into the cache.
    writer = subprocess.Popen(["sh", "-c", 'touch -c "$0" && sync -f "$0"', disk_path])
    try:
        time.sleep(1)
        log_length = len(node.read_log())
        node.start_node()
        get_state = lambda: next(status["state"] for status in cluster.get_status()["tokyo"]["nodes"] if status["id"] == node.name)
        wait_until(lambda: get_state() == "up", 30)
        report_result("state of tokyo-3 after at most 30 s", get_state(), "up")
        log_event("its log since the start:", repr(node.read_log()[log_length:][:600]))
        if get_state() != "up":
            for path in glob.glob(f"/proc/{node.process.pid}/task/*"):
                if b") D " in read_file(f"{path}/stat"):
                    log_event("a thread is blocked in", *(line.split()[1].split("+")[0] for line in read_file(f"{path}/stack").decode().splitlines()))
    finally:
        run_command("fsfreeze", "-u", backing.path, check=False)
        writer.wait(30)
    require_condition(wait_until(cluster.is_healthy, 30), "the site is not healthy 30 s after the stall")


run_reproduction(reproduce)
