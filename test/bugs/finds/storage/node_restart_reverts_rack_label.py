#!/usr/bin/env python3
"""A node's restart must not undo the latest `node label` (O38, O39).

Each node has its own copy of the cluster file. tokyo-4 gets the wrong rack "d", and the rewritten file is copied to the running nodes. A second
`node label` corrects that to "a", which running nodes learn from the cluster. After a restart of tokyo-4, its rack must still be "a", and the loss of
that rack must cause no error. --control leaves the copying out.
"""
import errno

from storage_common import *


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "abca"}, "--shards", "16")
    cluster_file, node_file = f"{cluster.directory}/cluster.toml", f"{cluster.directory}/node.toml"
    shutil.copy(cluster_file, node_file)
    for node in cluster.nodes.values():
        node.flags = ["--cluster", node_file]
    cluster.start_cluster()
    mount, node = cluster.add_mount("tokyo"), cluster.nodes["tokyo-4"]
    cluster.run_admin("node", "label", node.name, "--rack", "d")
    if not IS_CONTROL:
        shutil.copy(cluster_file, node_file)
    cluster.run_admin("node", "label", node.name, "--rack", "a")
    node.stop_process(signal.SIGTERM)
    node.start_node()
    time.sleep(20)
    require_condition(wait_until(cluster.is_healthy, 60), "the site is not healthy 60 s after the restart")
    site = cluster.get_status()["tokyo"]
    report_result("the rack of tokyo-4", site["nodes"][3].get("rack"), "a")
    log_event(f"status has the rack violations {site.get('rack_violations')}")
    cluster.cut_power([cluster.nodes["tokyo-1"], node])
    outcome = "success"
    try:
        for index in range(40):
            os.mkdir(f"{mount.path}/{index}")
            write_file(f"{mount.path}/{index}/file", generate_content(index, 100_000))
    except OSError as error:
        outcome = errno.errorcode[error.errno]
    report_result("saves after the loss of rack a", outcome, "success")


run_reproduction(reproduce)
