#!/usr/bin/env python3
"""An empty disk that is mounted in place of a failed one must be used within 2 s, also after an upgrade (O44).

tokyo-3 runs $ROAMFS_FORMAT_4 (format 4) with `--data MOUNT_POINT/roamfs`, as in `node --help`. One of its two disks fails. The node is
restarted with $ROAMFS, and then gets an empty disk. --control restarts it before the failure.
"""
import storage_common
from storage_common import *


def reproduce(cluster):
    storage_common.PROGRAM = require_condition(os.environ.get("ROAMFS_FORMAT_4"), "ROAMFS_FORMAT_4 is not set")
    cluster.init_cluster({"tokyo": "---"}, "--shards", "2")
    for node in cluster.nodes.values():
        node.create_disks(1600, 2, 1600)
        node.disk_flags = [flag + "/roamfs" if "/disk" in flag[len(node.root):] else flag for flag in node.disk_flags]
    cluster.start_cluster()
    node = cluster.nodes["tokyo-3"]
    mount_point = f"{node.root}/disk2"

    def get_disk_status():
        statuses = [status for status in cluster.get_status()["tokyo"]["nodes"] if status["id"] == node.name]
        return next((disk for disk in statuses[0].get("disks") or [] if disk["path"].startswith(mount_point)), {})

    def upgrade_node():
        node.stop_process(signal.SIGTERM)
        storage_common.PROGRAM = PROGRAM
        node.start_node()
        time.sleep(6)

    if IS_CONTROL:
        upgrade_node()
    node.disks[mount_point].shut_down()
    node.disks[mount_point].unmount()
    if not IS_CONTROL:
        upgrade_node()
    require_condition(wait_until(lambda: get_disk_status().get("state") == "offline", 20), "the failed disk is not offline")
    node.add_disk("disk2", 1600)
    os.makedirs(f"{mount_point}/roamfs", exist_ok=True)
    for description in "after the mount", "after a restart":
        wait_until(lambda: get_disk_status().get("state") == "online", 12)
        status = get_disk_status()
        report_result(f"state of the empty disk {description} ({status.get('error')})", status.get("state"), "online")
        upgrade_node()


run_reproduction(reproduce)
