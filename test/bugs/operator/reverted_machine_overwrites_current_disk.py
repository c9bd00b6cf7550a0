#!/usr/bin/env python3
"""One reverted machine and a node that lags overwrite the only current disk, although another site has detected the rollback (G2, G3, R4).

tokyo-3 crashes. The virtual machine of tokyo-1 gets a snapshot, and tokyo-1 and tokyo-2 confirm more saves. Both then lose power.
tokyo-1 returns reverted to its snapshot, with its witness file. It starts with tokyo-3, and vancouver suspends the site. But both elect
Raft leaders and append entries. tokyo-2 boots 8 s later with all saves, agrees with tokyo-3, and accepts its log.
The script then restarts the site without the reverted disk.

--control starts tokyo-2 together with the others.
"""
import os
import shutil
import signal
import subprocess
import time
import uuid

from operator_common import IS_CONTROL, copy_directory, list_node_names, poll_until, read_file, report_result, run_scenario, wait_until, write_file

TOKYO_NODES = list_node_names("tokyo")
DIRECTORY_COUNT = 24
CONTENT = b"saved after the snapshot"


def is_serving(cluster):
    site = cluster.get_status().get("tokyo", {})
    return bool(site.get("reachable")) and not site["leaderless_shards"] and not site.get("suspension")


def start_after_reboot(cluster, name):
    """Start the node in a private mount namespace that has another boot ID."""
    boot_id_path = cluster.directory / "etc" / f"{name}.boot_id"
    boot_id_path.write_text(f"{uuid.uuid4()}\n")
    command = [
        "unshare", "--mount", "--propagation", "slave", "sh", "-c", 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"', boot_id_path,
        cluster.program, "node", "--name", name, "--data", cluster.get_data_directory(name),
        "--cert", cluster.admin_directory / "certs" / f"{name}.pem", "--cluster", cluster.directory / "etc" / f"{name}.toml"]
    with open(cluster.directory / "logs" / f"{name}.log", "ab") as log_file:
        cluster.nodes[name] = subprocess.Popen(command, stdout=log_file, stderr=log_file)


def run_rollback(cluster):
    cluster.start_nodes(*list_node_names("vancouver"), *TOKYO_NODES)
    cluster.wait_until_healthy()
    show = cluster.start_mount("tokyo-ws", "tokyo") / "show"
    paths = [show / f"shot{index}/scene.usd" for index in range(DIRECTORY_COUNT)]
    for path in paths:
        os.makedirs(path.parent)
        write_file(path, b"saved before the snapshot")
    cluster.stop_nodes("tokyo-3", signal_number=signal.SIGKILL)
    time.sleep(2)
    wait_until(lambda: is_serving(cluster), "tokyo serves with two nodes")

    # A snapshot of a block device keeps the inode of the file "origin", like the hard link.
    data, snapshot = cluster.get_data_directory("tokyo-1"), cluster.directory / "snapshot"
    witness_path = cluster.admin_directory / "certs/tokyo-1.pem.witness"
    cluster.nodes["tokyo-1"].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    copy_directory(data, snapshot)
    os.remove(snapshot / "origin")
    os.link(data / "origin", snapshot / "origin")
    witness_content = witness_path.read_bytes() if witness_path.exists() else b""
    cluster.nodes["tokyo-1"].send_signal(signal.SIGCONT)
    for path in paths:
        write_file(path, CONTENT)
    time.sleep(3)
    cluster.stop_mount("tokyo-ws")

    cluster.stop_nodes("tokyo-1", "tokyo-2", signal_number=signal.SIGKILL)
    shutil.rmtree(data)
    os.rename(snapshot, data)
    witness_path.write_bytes(witness_content)
    for name in TOKYO_NODES if IS_CONTROL else ("tokyo-1", "tokyo-3"):
        start_after_reboot(cluster, name)
    time.sleep(8)
    print(f"tokyo: {cluster.describe_site('tokyo')}")
    if not IS_CONTROL:
        start_after_reboot(cluster, "tokyo-2")
        time.sleep(8)
        print(f"tokyo with tokyo-2: {cluster.describe_site('tokyo')}")
    report_result("exit status of tokyo-2", cluster.nodes["tokyo-2"].poll(), None)

    cluster.stop_nodes(*TOKYO_NODES)
    shutil.rmtree(data)
    cluster.start_nodes(*TOKYO_NODES)
    time.sleep(5)
    poll_until(lambda: is_serving(cluster), 15)
    report_result("tokyo on the two disks that were never reverted", cluster.describe_site("tokyo"), "serves")
    if "accept-disks" in cluster.describe_site("tokyo"):
        cluster.run_admin_command("site", "accept-disks", "tokyo", check=False)
    if is_serving(cluster):
        cluster.start_mount("tokyo-ws", "tokyo")
        wrong_results = [result for result in map(read_file, paths) if result != CONTENT]
        report_result(f"files, of {DIRECTORY_COUNT}, without their saved content {sorted(set(map(repr, wrong_results)))}", len(wrong_results), 0)


run_scenario(run_rollback, ["vancouver", "tokyo"], shard_count=8)
