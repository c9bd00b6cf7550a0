#!/usr/bin/env python3
"""The old machines of two removed nodes make a healthy, restored site give up its disks (G2, G3, O14).

tokyo has five nodes. The machines of tokyo-1 and tokyo-2 fail, and the site is restored, with spare machines for those two. Both are then drained and
removed, and the other three are restarted in turn. The failed machines start again, and serve their abandoned history. Since the fix of bug 137,
answerRemovedNode asks such a removed node for a verdict, and the current nodes obey its objection.

--four-shards leaves the old machines without a majority of some shards. --two-sites adds vancouver. --move copies the current disks instead of restoring
a backup. --paused pauses the two machines instead of killing them; only then are the current disks lost. --later-map gives the abandoned site map the higher
version. --supervised restarts each node that exits. --no-restart leaves the rolling restart out. --control lets the old machines stay down.
--earlier-restore runs the old machines on copies while tokyo-3 and tokyo-4 are down.
"""
import shutil
import signal
import sys
import time
import tomllib

from operator_common import IS_CONTROL, copy_directory, list_node_names, read_file, report_result, run_scenario, write_file

SITE_NAMES = ["tokyo"] + ["vancouver"] * ("--two-sites" in sys.argv)
REMOVED_NODES, CURRENT_NODES = ["tokyo-1", "tokyo-2"], ["tokyo-3", "tokyo-4", "tokyo-5"]
IS_PAUSED = "--paused" in sys.argv
HAS_EARLIER_RESTORE = "--earlier-restore" in sys.argv
ABANDONED_FLAGS = ["--cluster", "abandoned.toml", "--cert", "admin.pem"]


def save_version(cluster, content):
    write_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved", content)
    cluster.stop_mount("tokyo-ws")


def restore_nodes(cluster, names):
    for name in names:
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    (cluster.start_nodes if "--move" in sys.argv else cluster.start_restored_nodes)(*names)
    if len(SITE_NAMES) == 1:
        time.sleep(3)
        cluster.run_admin_command("site", "accept-disks", "tokyo")


def pause_old_machines(cluster):
    """Pause REMOVED_NODES, and give their next processes other addresses, data directories and witness files."""
    content = cluster.cluster_file.read_text()
    for node in tomllib.loads(content)["sites"][0]["nodes"][:len(REMOVED_NODES)]:
        process = cluster.nodes[f"old-{node['name']}"] = cluster.nodes.pop(node["name"])
        process.send_signal(signal.SIGSTOP)
        content = content.replace(f'"{node["address"]}"', f'"{cluster.allocate_addresses(1)}:7400"')
    cluster.cluster_file.write_text(content)
    (cluster.admin_directory / "restored.toml").write_text(content)
    for path in (cluster.directory / "etc").glob("*.toml"):
        cluster.install_cluster_file(path.stem)
    get_data_directory, start_process = cluster.get_data_directory, cluster.start_process
    cluster.get_data_directory = lambda name: get_data_directory(f"{name}-spare" if name in REMOVED_NODES else name)
    cluster.start_process = lambda name, *arguments: start_process(
        name, *arguments, *["--witness", cluster.directory / f"{name}.witness"] * (name in REMOVED_NODES))


def check_removed_nodes(cluster):
    names, backup = list_node_names(*SITE_NAMES, node_count=5), cluster.directory / "backup"
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    save_version(cluster, b"backup")
    shutil.copy(cluster.cluster_file, cluster.admin_directory / "abandoned.toml")
    cluster.stop_nodes(*names)
    copy_directory(cluster.directory / "data", backup)
    if "--move" not in sys.argv:
        if HAS_EARLIER_RESTORE:
            restore_nodes(cluster, [name for name in names if name not in ("tokyo-3", "tokyo-4")])
        else:
            cluster.start_nodes(*names)
            cluster.wait_until_healthy()
        save_version(cluster, b"abandoned")
        for number in range(6, 18) if "--later-map" in sys.argv else ():
            cluster.run_command("node", "add", f"spare-{number}", "--site", "tokyo", "--address", cluster.allocate_addresses(1), *ABANDONED_FLAGS)
            cluster.run_command("node", "remove", f"spare-{number}", *ABANDONED_FLAGS)
        time.sleep(3)
        if IS_PAUSED:
            pause_old_machines(cluster)
        else:
            cluster.stop_nodes(*REMOVED_NODES, signal_number=signal.SIGKILL)
        cluster.stop_nodes(*[name for name in names if name in cluster.nodes])

    old_paths = [path for name in REMOVED_NODES for path in (cluster.get_data_directory(name), cluster.admin_directory / f"certs/{name}.pem.witness")]
    old_cluster_files = {path: path.read_text() for path in (cluster.directory / "etc" / f"{name}.toml" for name in REMOVED_NODES)}
    old_paths *= not IS_PAUSED
    for path in old_paths:
        path.rename(f"{path}.old")
    restore_nodes(cluster, names)
    cluster.wait_until_healthy()
    for name in REMOVED_NODES:
        cluster.run_admin_command("node", "drain", name)
        cluster.run_admin_command("node", "remove", name)
        cluster.nodes.pop(name).wait(30)
    for name in CURRENT_NODES * ("--no-restart" not in sys.argv):
        cluster.stop_nodes(name)
        cluster.install_cluster_file(name)
        cluster.start_nodes(name)
        time.sleep(1)
        cluster.wait_until_healthy()
    cluster.install_cluster_file("tokyo-ws")
    save_version(cluster, b"current")
    time.sleep(3)

    for path in old_paths:
        shutil.rmtree(path, ignore_errors=True)
        shutil.move(f"{path}.old", path)
    for path, content in old_cluster_files.items():
        path.write_text(content)
    log_offsets = {name: len(cluster.read_log(name)) for name in CURRENT_NODES}
    for name in REMOVED_NODES * (not IS_CONTROL):
        if IS_PAUSED:
            cluster.nodes[name] = cluster.nodes.pop(f"old-{name}")
            cluster.nodes[name].send_signal(signal.SIGCONT)
        else:
            cluster.start_nodes(name)
    for _ in range(10):
        time.sleep(2)
        if "--supervised" in sys.argv:
            cluster.start_nodes(*[name for name, process in cluster.nodes.items() if process.poll() is not None])
    print("nodes that have exited:", [name for name, process in cluster.nodes.items() if process.poll() is not None])
    report_result("current nodes that have given up their disks",
                  [name for name, offset in log_offsets.items() if "under a new incarnation" in cluster.read_log(name)[offset:]], [])
    result = cluster.run_admin_command("status", check=False)
    print(result.stdout, result.stderr)
    report_result("the saved file on a new mount", read_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved"), b"current")
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*[name for name in cluster.nodes if name.startswith("tokyo")])
    cluster.start_nodes(*CURRENT_NODES)
    time.sleep(10)
    print(cluster.run_admin_command("status", check=False).stdout)
    report_result("the saved file after a restart without the old machines", read_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved"), b"current")
    if IS_PAUSED and not IS_CONTROL:
        cluster.stop_mount("tokyo-ws")
        del cluster.get_data_directory, cluster.start_process
        cluster.stop_nodes(*CURRENT_NODES)
        for name in REMOVED_NODES + CURRENT_NODES + ["tokyo-ws"]:
            shutil.copy(cluster.admin_directory / "restored.toml", cluster.directory / "etc" / f"{name}.toml")
            cluster.set_generation(cluster.directory / "etc" / f"{name}.toml")
        cluster.start_nodes(*CURRENT_NODES)
        time.sleep(3)
        cluster.start_nodes(*REMOVED_NODES)
        time.sleep(10)
        print("the saved file with all five disks and the cluster file of the restore:", read_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved"))


run_scenario(check_removed_nodes, SITE_NAMES, node_count=5, shard_count=4 if "--four-shards" in sys.argv else 1)
