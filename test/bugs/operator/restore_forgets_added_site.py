"""After the restore of a backup that predates `site add`, the added site is `healthy` but refuses every call.

The script follows docs/backup.md: it empties the directories that have no copy, starts all nodes, and runs the
`site accept-disks` that `status` names. The restored site has forgotten seoul, and nothing says to repeat `site add`.

--control takes the backup after `site add`.
"""
from operator_common import *


def run_restore_before_site_add(cluster):
    def restart_nodes(source, destination):
        names = list(cluster.nodes)
        cluster.stop_nodes(*names)
        copy_directory(cluster.directory / source, cluster.directory / destination)
        (cluster.start_restored_nodes if source == "backup" else cluster.start_nodes)(*names)

    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    write_file(cluster.start_mount("tokyo-ws", "tokyo") / "file", b"saved")
    cluster.stop_mount("tokyo-ws")
    restart_nodes("data", "backup")
    cluster.wait_until_healthy()
    cluster.run_admin_command("site", "add", f"seoul={cluster.allocate_addresses(3)}")
    cluster.start_nodes(*list_node_names("seoul"))
    cluster.wait_until_healthy()
    if IS_CONTROL:
        restart_nodes("data", "backup")
        cluster.wait_until_healthy()

    restart_nodes("backup", "data")
    time.sleep(8)
    if "accept-disks" in cluster.describe_site("seoul"):
        cluster.run_admin_command("site", "accept-disks", "seoul")
    cluster.wait_until_healthy()
    seoul = cluster.start_mount("seoul-ws", "seoul")
    poll_until(lambda: read_file(seoul / "file") == b"saved", 30)
    report_result("the file at seoul, 30 s after status shows all sites as healthy", read_file(seoul / "file"), b"saved")


run_scenario(run_restore_before_site_add, ["tokyo", "london"], timeout_s=180)
