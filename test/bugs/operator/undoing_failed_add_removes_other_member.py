#!/usr/bin/env python3
"""The removal of a site or node whose addition has failed removes another one, which the command never names.

A second administrator has a copy of the cluster file from before `site add seoul`. Their `site add paris` fails, but leaves paris in that
copy, with seoul's number. They undo that with `site remove paris` while seoul has a power failure. seoul is removed for good.
With --node, and without a fault, `node remove london-4` ends the running tokyo-4 in the same way. With --control, the copy is current.
"""
from operator_common import *


def run_with_copy(cluster, *arguments):
    result = cluster.run_command(*arguments, "--cluster", "copy.toml", "--cert", "admin.pem", check=False)
    print(f"{' '.join(arguments[:3])} exited with {result.returncode}: {result.stderr.strip()}")


def check_site_removal(cluster, copy_cluster_file):
    cluster.run_admin_command("site", "add", f"seoul={cluster.allocate_addresses(3)}")
    names = list_node_names("seoul")
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    mount = cluster.start_mount("seoul", "seoul")
    os.mkdir(mount / "shot")
    write_file(mount / "shot/file", b"saved")
    cluster.stop_mount("seoul")
    copy_cluster_file()

    run_with_copy(cluster, "site", "add", f"paris={cluster.allocate_addresses(3)}")
    cluster.stop_nodes(*names, signal_number=signal.SIGKILL)
    run_with_copy(cluster, "site", "remove", "paris", "--accept-loss")
    cluster.start_nodes(*names)
    time.sleep(10)

    report_result("the state of seoul", cluster.describe_site("seoul"), "serves")
    report_result("the file that seoul has saved", read_file(cluster.start_mount("tokyo", "tokyo") / "shot/file"), b"saved")
    print(*[line for line in cluster.read_log("seoul-1").splitlines() if "removed" in line][:1])


def check_node_removal(cluster, copy_cluster_file):
    cluster.run_admin_command("node", "add", "tokyo-4", "--site", "tokyo", "--address", cluster.allocate_addresses(1))
    cluster.start_nodes("tokyo-4")
    cluster.run_admin_command("node", "drain", "tokyo-4")  # For maintenance. A node that was just added has no replicas either.
    copy_cluster_file()

    run_with_copy(cluster, "node", "add", "london-4", "--site", "london", "--address", cluster.allocate_addresses(1))
    run_with_copy(cluster, "node", "remove", "london-4")
    time.sleep(4)

    report_result("the exit status of tokyo-4", cluster.nodes["tokyo-4"].poll(), None)


def check_removal(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    earlier_content = cluster.cluster_file.read_text()

    def copy_cluster_file():
        (cluster.admin_directory / "copy.toml").write_text(cluster.cluster_file.read_text() if IS_CONTROL else earlier_content)

    (check_node_removal if "--node" in sys.argv else check_site_removal)(cluster, copy_cluster_file)


run_scenario(check_removal, ["tokyo", "london"])
