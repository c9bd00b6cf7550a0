"""`status` omits a running site, because a site on abandoned disks reports its removal.

london is removed after the backup, and is restored. tokyo starts on its abandoned disks. --control restores tokyo too.
"""
from operator_common import *

SITE_NAMES = ["tokyo", "london"]


def run_restore(cluster):
    cluster.start_nodes(*list_node_names(*SITE_NAMES))
    cluster.wait_until_healthy()
    cluster.stop_nodes(*cluster.nodes)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    backup_cluster_file = cluster.cluster_file.read_text()
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy("tokyo")
    cluster.destroy_site("london")
    cluster.stop_nodes(*cluster.nodes)
    cluster.cluster_file.write_text(backup_cluster_file)
    for name in list_node_names("london", *["tokyo"] * IS_CONTROL):
        copy_directory(cluster.directory / "backup" / name, cluster.get_data_directory(name))
    cluster.start_nodes(*list_node_names(*SITE_NAMES))
    cluster.run_admin_command("site", "accept-disks", "tokyo")
    cluster.wait_until_healthy("tokyo")
    site_rows = cluster.run_admin_command("status").stdout.partition("\n\n")[0].splitlines()[1:]
    report_result("the sites in `status`", [row.split()[0] for row in site_rows], SITE_NAMES)


run_scenario(run_restore, SITE_NAMES, shard_count=1)
