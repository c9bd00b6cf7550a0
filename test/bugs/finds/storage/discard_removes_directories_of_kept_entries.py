#!/usr/bin/env python3
"""An entry whose bytes are in use outside the trash stays (docs/trash.md, Space; S28).

Each node has one disk for data and metadata. One user removes a tree of which a snapshot exists, so its entries free nothing.
Another user then overwrites one file until the site discards. The tree must still be restorable.
--control has the first user do the overwrites too.
"""
from storage_common import *

FILE_LENGTH, ALICE_UID, BOB_UID = 2 << 20, 2001, 2002


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "4")
    for node in cluster.nodes.values():
        node.create_disks(600)
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    os.chmod(mount.path, 0o777)
    capacity_bytes = cluster.get_status()["tokyo"]["capacity_bytes"]
    file_count = int(0.55 * capacity_bytes / FILE_LENGTH)
    os.makedirs(frames := f"{mount.path}/shot/frames")
    for index in range(file_count):
        write_file(f"{frames}/{index}", generate_content(index, FILE_LENGTH))
    run_command("chown", "-R", ALICE_UID, f"{mount.path}/shot")
    mount.run_roamfs("seal", f"{mount.path}/shot", "--as", f"{mount.path}/snapshot", "--wait")
    run_command("rm", "-r", f"{mount.path}/shot", user=ALICE_UID)
    list_paths = lambda: [entry["path"] for entry in json.loads(mount.run_roamfs("trash", "list", mount.path, "--json").stdout)["entries"]]
    count_entries = lambda: sum("shot" in path for path in list_paths())
    require_condition(count_entries() == file_count + 2, "the removal has not added one entry for each name")
    save_count = int(0.45 * capacity_bytes / FILE_LENGTH)
    for _ in range(save_count):
        run_command("dd", "if=/dev/urandom", f"of={mount.path}/cache", f"bs={FILE_LENGTH}", "count=1", "iflag=fullblock", "conv=fsync", user=ALICE_UID if IS_CONTROL else BOB_UID)
    time.sleep(5)
    version_count = sum("cache" in path for path in list_paths())
    log_event(f"capacity {capacity_bytes >> 20} MiB; {version_count} of {save_count - 1} superseded versions are left")
    require_condition(version_count < save_count - 1, "the site has discarded no version")
    report_result("entries of the removed tree", count_entries(), file_count + 2)
    result = mount.run_roamfs("trash", "restore", f"{mount.path}/shot", check=False)
    report_result(f"exit code of trash restore ({result.stderr.strip()})", result.returncode, 0)


run_reproduction(reproduce)
