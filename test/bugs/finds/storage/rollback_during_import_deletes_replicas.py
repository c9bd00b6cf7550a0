#!/usr/bin/env python3
"""Going back to the previous release during an import must not delete the unread rest of a segment (O45; docs/deployment.md § Upgrades).

The cluster runs $ROAMFS_FORMAT_4 (format 4). tokyo-3 has the last replicas of 400 files, and starts $ROAMFS with an empty metadata directory.
It is killed during the import, and goes back to $ROAMFS_FORMAT_4. A user removes the first 200 files. The node then runs $ROAMFS again,
and the other 200 files must be readable. --control restarts $ROAMFS after the kill, and --previous-only never runs it.
"""
import glob
from concurrent.futures import ThreadPoolExecutor

import storage_common
from storage_common import *

FILE_COUNT, FILE_LENGTH = 400, 300_000
IMPORTED_BYTES = 40 << 20  # By then the index has written some of the imported rows to its log.


def reproduce(cluster):
    previous_program = storage_common.PROGRAM = require_condition(os.environ.get("ROAMFS_FORMAT_4"), "ROAMFS_FORMAT_4 is not set")
    current_program = previous_program if "--previous-only" in sys.argv else PROGRAM
    cluster.init_cluster({"tokyo": "---"}, "--shards", "2", "--trash-retention", "0")
    for node in cluster.nodes.values():
        node.create_disks(1600, 1, 1600)
    *other_nodes, holder = cluster.nodes.values()
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    for index in range(FILE_COUNT):
        write_file(f"{mount.path}/{index}", generate_content(index, FILE_LENGTH))
    time.sleep(6)
    require_condition(wait_until(cluster.is_healthy, 30), "the site is not healthy after 30 s")

    def restart_holder(program):
        holder.stop_process()
        storage_common.PROGRAM = program
        holder.start_node()
        storage_common.PROGRAM = previous_program

    def is_readable(index):
        try:
            return read_file(f"{mount.path}/{index}") == generate_content(index, FILE_LENGTH)
        except OSError:
            return False

    list_segments = lambda: set(glob.glob(f"{holder.root}/disk1/extents/segments/*"))
    get_read_bytes = lambda: int(read_file(f"/proc/{holder.process.pid}/io").split()[1])
    holder.stop_process()
    run_command("find", f"{holder.root}/data", "-mindepth", "1", "-delete")
    for node in other_nodes:
        node.disks[f"{node.root}/disk1"].shut_down()
        node.disks[f"{node.root}/disk1"].unmount()
        node.add_disk("disk1", 1600)
    old_segments = list_segments()
    restart_holder(current_program)
    require_condition(wait_until(lambda: list_segments() != old_segments, 15, 0.001), "the import has not renamed a segment")
    initial_bytes = get_read_bytes()
    require_condition(wait_until(lambda: get_read_bytes() > initial_bytes + IMPORTED_BYTES, 15, 0.001), "the import has not read a segment")
    restart_holder(current_program if IS_CONTROL else previous_program)
    time.sleep(8)

    for index in range(FILE_COUNT // 2):
        os.unlink(f"{mount.path}/{index}")
    time.sleep(45)
    log_event(f"tokyo-3 has {sum(os.stat(path).st_blocks for path in list_segments()) >> 11} MiB in segments")
    restart_holder(current_program)
    time.sleep(10)
    mount.restart_mount()
    with ThreadPoolExecutor(100) as pool:
        report_result(f"unreadable files of {FILE_COUNT // 2}", sum(not result for result in pool.map(is_readable, range(FILE_COUNT // 2, FILE_COUNT))), 0)


run_reproduction(reproduce)
