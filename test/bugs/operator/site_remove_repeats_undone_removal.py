#!/usr/bin/env python3
"""After a restore has undone the removal of london, `site remove paris` also removes the running london, without a word.

london is removed, and the cluster is restored from an earlier backup as docs/backup.md describes. Those steps do not touch the
administrator's cluster file. london serves and saves again. Later paris is lost. With --control, that file is restored too.
With --node, no site is lost: tokyo gets new nodes with the administrator's file, as `node add` says.
"""
from operator_common import *

SITES = ["tokyo", "london", "paris"]


def check_second_removal(cluster):
    names = list_node_names(*SITES)
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    for site in ("tokyo", "london"):  # This installs the workstations' cluster files.
        cluster.start_mount(site, site)
        cluster.stop_mount(site)
    cluster.stop_nodes(*names)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    earlier_content = cluster.cluster_file.read_text()
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    cluster.destroy_site("london")

    cluster.stop_nodes(*cluster.nodes)
    copy_directory(cluster.directory / "backup", cluster.directory / "data")
    if IS_CONTROL:
        cluster.cluster_file.write_text(earlier_content)
    cluster.start_restored_nodes(*names)
    cluster.wait_until_healthy()
    tokyo, london = cluster.start_mount("tokyo", "tokyo"), cluster.start_mount("london", "london")
    os.mkdir(london / "shot")
    write_file(london / "shot/file", b"saved")
    print(*cluster.run_command("status", tokyo).stdout.splitlines()[:4], sep="\n")

    if "--node" in sys.argv:
        for name in ("tokyo-4", "tokyo-5"):
            cluster.run_admin_command("node", "add", name, "--site", "tokyo", "--address", cluster.allocate_addresses(1))
            cluster.start_nodes(name)
        time.sleep(20)
    else:
        result = cluster.destroy_site("paris")
        print(result.stdout + result.stderr + cluster.run_command("fsck", tokyo, "--repair").stdout.split("fragments")[0])
        time.sleep(5)

    report_result("london's file at tokyo", read_file(tokyo / "shot/file"), b"saved")
    report_result("london's file at london", read_file(london / "shot/file"), b"saved")
    report_result("london has logged its removal", "london was removed" in cluster.read_log("london-1"), False)


run_scenario(check_second_removal, SITES)
