#!/usr/bin/env python3
"""After a restore, the repeated `node add` of docs/backup.md leaves a site that does not survive the loss of one node.

tokyo-4 has replaced tokyo-1 since the backup. The restore brings tokyo-1 back. tokyo-4 is emptied, added again, and started with the
file that `node add` names, which still marks tokyo-1 as removed. With --control, the backup's cluster file is put back first.
"""
from operator_common import *


def check_restore(cluster):
    names = list_node_names("tokyo", "london")
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    mount = cluster.start_mount("tokyo", "tokyo")
    contents = {mount / f"shot{index}/file": os.urandom(100_000) for index in range(16)}
    for path, content in contents.items():
        os.mkdir(path.parent)
        write_file(path, content)
    cluster.stop_mount("tokyo")
    cluster.stop_nodes(*names)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    earlier_content = cluster.cluster_file.read_text()
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    addition = ("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
    cluster.run_admin_command(*addition)
    cluster.start_nodes("tokyo-4")
    cluster.run_admin_command("node", "drain", "tokyo-1")
    cluster.run_admin_command("node", "remove", "tokyo-1")

    cluster.stop_nodes(*cluster.nodes)
    copy_directory(cluster.directory / "backup", cluster.directory / "data")
    if IS_CONTROL:
        cluster.cluster_file.write_text(earlier_content)
    cluster.start_restored_nodes(*names)
    cluster.wait_until_healthy()
    print(cluster.run_admin_command(*addition).stderr.strip())
    cluster.install_cluster_file("tokyo-4")
    cluster.start_nodes("tokyo-4")
    time.sleep(25)
    report_result("under-replicated shards while all nodes run", cluster.get_status()["tokyo"]["under_replicated_shards"] or [], [])

    cluster.stop_nodes("tokyo-2", signal_number=signal.SIGKILL)
    time.sleep(6)
    cluster.start_mount("tokyo", "tokyo")
    executor = concurrent.futures.ThreadPoolExecutor(len(contents))
    reads = {executor.submit(read_file, path): content for path, content in contents.items()}
    finished, pending = concurrent.futures.wait(reads, timeout=30)
    report_result(f"reads of {len(reads)} that have not returned after 30 s", len(pending), 0)
    report_result("failed reads", sum(read.result() != reads[read] for read in finished), 0)


run_scenario(check_restore, ["tokyo", "london"], shard_count=16)
