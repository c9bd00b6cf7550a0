"""london's machines reboot while no other site answers. It refuses even its sealed copies until `site accept-disks`.

--control restarts the nodes without the reboot.
"""
from operator_common import *

LONDON_NODES = list_node_names("london")


def run_reboot(cluster):
    cluster.start_nodes(*list_node_names("tokyo"), *LONDON_NODES)
    cluster.wait_until_healthy()
    tree = cluster.start_mount("tokyo-ws", "tokyo") / "v1"
    tree.mkdir()
    write_file(tree / "file", b"sealed")
    cluster.run_command("seal", tree, "--copy-at", "london", "--wait")
    cluster.stop_mount("tokyo-ws")
    cluster.stop_nodes(*cluster.nodes)
    for name in LONDON_NODES * (not IS_CONTROL):
        (cluster.admin_directory / f"certs/{name}.pem.witness").unlink()  # docs/backup.md equates this with a reboot.
    cluster.start_nodes(*LONDON_NODES)
    poll_until(lambda: cluster.describe_site("london") == "serves", 12)
    report_result("london after its reboot", cluster.describe_site("london"), "serves")
    cluster.run_admin_command("site", "accept-disks", "london")
    path = cluster.start_mount("london-ws", "london") / "v1/file"
    poll_until(lambda: read_file(path) == b"sealed", 20)
    report_result("the sealed copy after `site accept-disks`", read_file(path), b"sealed")


run_scenario(run_reboot, ["tokyo", "london"], shard_count=1)
