#!/usr/bin/env python3
"""Follow the procedures of docs/deployment.md, docs/backup.md and docs/operations.md in turn, on one cluster.

The cluster starts with the program ROAMFS_PREVIOUS, and is upgraded first. After each procedure, new mounts at all sites must read all saved
files and save one more. sealing/backups_survive_two_recoveries.py follows the recovery from the loss of a site.
--one-site uses a cluster of one site until `site add`. --control skips the upgrade.
"""
import os
import shutil
import signal
import sys

from operator_common import IS_CONTROL, PROGRAM, copy_directory, list_node_names, read_file, report_result, run_scenario, wait_until, write_file

SITE_NAMES = ["tokyo"] + ["vancouver"] * ("--one-site" not in sys.argv)
contents = {}


def check_files(cluster, procedure):
    cluster.wait_until_healthy()
    for site in SITE_NAMES:
        mount_path = cluster.start_mount(f"{site}-ws", site)
        wrong_names = [name for name, content in contents.items() if read_file(mount_path / name) != content]
        report_result(f"wrong files at {site} after {procedure}", wrong_names, [])
        directory = f"{site}-{len(contents)}"
        os.mkdir(mount_path / directory)
        for name, length in (("small", 100), ("large", 300_000)):
            contents[f"{directory}/{name}"] = os.urandom(length)
            write_file(mount_path / directory / name, contents[f"{directory}/{name}"])
        cluster.stop_mount(f"{site}-ws")
    cluster.wait_until_healthy()


def accept_if_named(cluster, site):
    wait_until(lambda: (status := cluster.get_status().get(site, {})).get("outdated") or status.get("reachable") and not status.get("suspension"), f"{site} is judged")
    needs_acceptance = "accept-disks" in cluster.describe_site(site)
    report_result(f"{site} needs `site accept-disks`", needs_acceptance, len(SITE_NAMES) == 1)
    if needs_acceptance:
        cluster.run_admin_command("site", "accept-disks", site)


def restore_cluster(cluster):
    names, saved_contents = list(cluster.nodes), dict(contents)
    cluster.stop_nodes(*names)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    cluster.start_nodes(*names)
    check_files(cluster, "a backup")
    cluster.stop_nodes(*names)
    copy_directory(cluster.directory / "backup", cluster.directory / "data")
    shutil.rmtree(cluster.get_data_directory("tokyo-2"))
    cluster.start_restored_nodes(*names)
    contents.clear()
    contents.update(saved_contents)
    for site in SITE_NAMES:
        accept_if_named(cluster, site)


def move_site(cluster):
    names = list_node_names("tokyo")
    cluster.stop_nodes(*names)
    for name in names:
        directory = cluster.get_data_directory(name)
        directory.rename(f"{directory}.left")
        copy_directory(f"{directory}.left", directory)
        (cluster.admin_directory / f"certs/{name}.pem.witness").unlink()
    cluster.start_nodes(*names)
    accept_if_named(cluster, "tokyo")


def follow_procedures(cluster):
    names = list_node_names(*SITE_NAMES)
    cluster.start_nodes(*names)
    check_files(cluster, "the installation")
    cluster.stop_nodes(*names)
    cluster.program = PROGRAM
    cluster.start_nodes(*names)
    check_files(cluster, "the upgrade")

    for number in (1, 2, 3):
        cluster.stop_nodes(*[f"{site}-{number}" for site in SITE_NAMES])
        cluster.start_nodes(*[f"{site}-{number}" for site in SITE_NAMES])
        cluster.wait_until_healthy()
    check_files(cluster, "a rolling restart")
    restore_cluster(cluster)
    check_files(cluster, "a restore, with one node that has no copy")
    move_site(cluster)
    check_files(cluster, "a move to other machines")

    cluster.stop_nodes("tokyo-1", signal_number=signal.SIGKILL)
    shutil.rmtree(cluster.get_data_directory("tokyo-1"))
    cluster.start_nodes("tokyo-1")
    check_files(cluster, "the loss of a disk")

    cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
    cluster.start_nodes("tokyo-4")
    cluster.run_admin_command("node", "drain", "tokyo-2")
    cluster.run_admin_command("node", "remove", "tokyo-2")
    cluster.nodes.pop("tokyo-2").wait(30)
    check_files(cluster, "the replacement of a node")

    cluster.run_admin_command("site", "add", f"seoul={cluster.allocate_addresses(3)}")
    cluster.start_nodes(*list_node_names("seoul"))
    SITE_NAMES.append("seoul")
    check_files(cluster, "`site add`")

    cluster.start_mount("tokyo-ws", "tokyo")
    cluster.stop_mount("tokyo-ws", signal.SIGKILL)
    names = list(cluster.nodes)
    cluster.stop_nodes(*names, signal_number=signal.SIGKILL)
    cluster.start_nodes(*names)
    check_files(cluster, "a crash of a mount and of all nodes")
    report_result("exit status of fsck", cluster.run_admin_command("fsck", check=False).returncode, 0)


run_scenario(follow_procedures, list(SITE_NAMES), program=PROGRAM if IS_CONTROL else os.environ["ROAMFS_PREVIOUS"])
