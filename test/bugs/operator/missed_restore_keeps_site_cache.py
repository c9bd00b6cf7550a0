#!/usr/bin/env python3
"""A node that missed a restore keeps its site cache, and serves another file's bytes for saved files (B3, B13, R1).

tokyo-3 is down while the cluster is restored, which docs/backup.md allows. It takes a new incarnation at its return, but keeps the
small files that it cached in the abandoned history. The restored owner allocates the same inode numbers and data versions
again, so only size and modification time tell the files apart. Both are equal for the files of one archive, which
is extracted before the restore and again after it, in another order.

--control empties the directory of that node before it returns.
"""
import os
import shutil
import signal
import time

from operator_common import IS_CONTROL, SetupError, copy_directory, list_node_names, read_file, report_result, run_scenario, wait_until

ALL_NODES, ABSENT_NODE = list_node_names("vancouver", "tokyo"), "tokyo-3"
RESTORED_NODES = [name for name in ALL_NODES if name != ABSENT_NODE]
FRAME_NUMBERS = range(1001, 1801)
DIRECTORY_COUNT = 10
ARCHIVE_TIME_S = 1_700_000_000


def get_content(frame_number):
    return f"camera of frame {frame_number}\n".encode() * 2500


def get_path(directory, frame_number):
    return directory / f"camera{frame_number % DIRECTORY_COUNT}" / f"{frame_number}.json"


def extract_frames(directory, frame_numbers):
    for frame_number in frame_numbers:
        path = get_path(directory, frame_number)
        path.write_bytes(get_content(frame_number))
        os.utime(path, (ARCHIVE_TIME_S, ARCHIVE_TIME_S))


def list_wrong_frames(directory):
    return [(number, content[:21]) for number in FRAME_NUMBERS if (content := read_file(get_path(directory, number))) != get_content(number)]


def is_serving(cluster):
    sites = cluster.get_status().values()
    return sites and all(site["reachable"] and not site["leaderless_shards"] and not site.get("suspension") for site in sites)


def run_restore(cluster):
    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    owner_directory = cluster.start_mount("vancouver-ws", "vancouver") / "shot"
    os.mkdir(owner_directory)
    for index in range(DIRECTORY_COUNT):
        os.mkdir(get_path(owner_directory, index).parent)
    cluster.run_command("hold", owner_directory, "--at", "vancouver")
    cluster.stop_mount("vancouver-ws")
    cluster.stop_nodes(*ALL_NODES)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")

    cluster.start_nodes(*ALL_NODES)
    cluster.wait_until_healthy()
    cluster.start_mount("vancouver-ws", "vancouver")
    extract_frames(owner_directory, FRAME_NUMBERS)
    cluster.stop_mount("vancouver-ws")
    remote_directory = cluster.start_mount("tokyo-ws", "tokyo") / "shot"
    if list_wrong_frames(remote_directory):
        raise SetupError("tokyo reads wrong content before the restore")
    time.sleep(1)
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(ABSENT_NODE, signal_number=signal.SIGKILL)

    cluster.stop_nodes(*RESTORED_NODES)
    for name in RESTORED_NODES:
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*RESTORED_NODES)
    wait_until(lambda: is_serving(cluster), "both restored sites serve")
    cluster.start_mount("vancouver-ws", "vancouver")
    extract_frames(owner_directory, reversed(FRAME_NUMBERS))
    cluster.stop_mount("vancouver-ws")

    if IS_CONTROL:
        shutil.rmtree(cluster.get_data_directory(ABSENT_NODE))
    cluster.start_nodes(ABSENT_NODE)
    time.sleep(3)
    cluster.rebuild_missed_nodes(ABSENT_NODE)
    cluster.wait_until_healthy()
    # A rolling restart gives the leaderships to the node that has returned.
    for name in ("tokyo-1", "tokyo-2"):
        cluster.stop_nodes(name)
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
    time.sleep(5)
    cluster.start_mount("vancouver-ws", "vancouver")
    cluster.start_mount("tokyo-ws", "tokyo")
    report_result("files with wrong content at vancouver", len(list_wrong_frames(owner_directory)), 0)
    wrong_frames = list_wrong_frames(remote_directory)
    report_result(f"files with wrong content at tokyo, of {len(FRAME_NUMBERS)}, such as {wrong_frames[:2]}", len(wrong_frames), 0)


run_scenario(run_restore, ["vancouver", "tokyo"], shard_count=8)
