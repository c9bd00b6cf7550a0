#!/usr/bin/env python3
"""A node that missed a restore replaces the restored history, if the only peer that answers had been down since the backup.

tokyo-1 is not started after the backup. The site is restored while tokyo-3 is down, and saves files. Then tokyo-2 crashes, tokyo-3 returns,
and tokyo-2 restarts. With --control, tokyo-1 runs after the backup. --two-sites adds a second site, which is restored too.
--one-file saves one file in each step.
"""
import os
import signal
import sys
import time

from operator_common import IS_CONTROL, Cluster, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

SAVED_COUNT, ABANDONED_COUNT = 1 if "--one-file" in sys.argv else 8, 1 if "--one-file" in sys.argv else 20
OTHER_NAMES = list_node_names("london") if "--two-sites" in sys.argv else []


def get_site(cluster: Cluster) -> dict:
    return cluster.get_status().get("tokyo", {})


def is_serving(cluster: Cluster) -> bool:
    site = get_site(cluster)
    return site.get("reachable") and not site.get("suspension") and not site["leaderless_shards"]


def restore_nodes(cluster: Cluster, names: list) -> None:
    cluster.stop_nodes(*cluster.nodes)
    for name in names:
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*names)
    if not OTHER_NAMES:
        time.sleep(4)
        cluster.run_admin_command("site", "accept-disks", "tokyo")
    wait_until(lambda: is_serving(cluster), "the restored site serves")
    time.sleep(3)


def check_restore(cluster: Cluster) -> None:
    node_names = list_node_names("tokyo") + OTHER_NAMES
    cluster.start_nodes(*node_names)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*node_names)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    for index in range(3):  # Each restart advances the terms.
        cluster.stop_nodes(*cluster.nodes)
        cluster.start_nodes(*node_names if IS_CONTROL else ["tokyo-2", "tokyo-3", *OTHER_NAMES])
        wait_until(lambda: is_serving(cluster), "the site serves after the backup")
        mount_path = cluster.start_mount(f"earlier{index}", "tokyo")
        for file_index in range(ABANDONED_COUNT):
            write_file(mount_path / f"abandoned{index}-{file_index}", b"abandoned")
        cluster.stop_mount(f"earlier{index}")
    restore_nodes(cluster, ["tokyo-1", "tokyo-2", *OTHER_NAMES])
    mount_path, contents = cluster.start_mount("workstation", "tokyo"), {f"saved{index}": os.urandom(1000) for index in range(SAVED_COUNT)}
    for name, content in contents.items():
        write_file(mount_path / name, content)
    cluster.stop_mount("workstation")
    cluster.stop_nodes("tokyo-2", signal_number=signal.SIGKILL)
    cluster.start_nodes("tokyo-3")
    time.sleep(8)
    if is_serving(cluster):
        check_files(cluster, "outage", contents)
        contents["saved-in-outage"] = os.urandom(1000)
        write_file(cluster.start_mount("writer", "tokyo") / "saved-in-outage", contents["saved-in-outage"])
        cluster.stop_mount("writer")
    cluster.start_nodes("tokyo-2")
    time.sleep(5)
    report_result("the site serves", bool(poll_until(lambda: is_serving(cluster), 10)), True)
    print(cluster.run_admin_command("status", check=False).stdout, *(cluster.read_log(name)[-900:] for name in node_names[:3]), sep="\n")
    check_files(cluster, "recovery", contents)
    print(cluster.run_admin_command("fsck", check=False).stdout[-700:])


def check_files(cluster: Cluster, stage: str, contents: dict) -> None:
    mount_path = cluster.start_mount(stage, "tokyo")
    report_result(f"{stage}: count of abandoned files", len(set(os.listdir(mount_path)) - set(contents)), 0)
    report_result(f"{stage}: lost or damaged saved files", [name for name, content in contents.items() if read_file(mount_path / name) != content], [])
    cluster.stop_mount(stage)


run_scenario(check_restore, ["tokyo", "london"] if OTHER_NAMES else ["tokyo"], shard_count=1)
