"""While one node of a remaining site is down, the recovery gives up the bytes that it caches, and reports success.

docs/backup.md: "Bytes that another site stores or caches are recovered". A cached extent is on one node, but two
answers of "not found" prove its loss. `site remove` and `fsck --repair` exit with 0 and list the tree as `incomplete`,
which step 3 tells the operator to delete. Nothing salvages the bytes when the node returns, so they end with its cache.

--control stops no node.
"""
from operator_common import *

FILE_COUNT = 24


def run_recovery_without_one_node(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo, london = cluster.start_mount("tokyo-ws", "tokyo"), cluster.start_mount("london-ws", "london")
    content, paths = os.urandom(200_000), [f"v1/frames/{index}" for index in range(FILE_COUNT)]
    os.mkdir(tokyo / "v1")
    os.mkdir(london / "v1/frames")
    for path in paths:
        write_file(london / path, content)
    cluster.run_command("seal", tokyo / "v1")
    cluster.run_command("prefetch", tokyo / "v1", "--wait")

    cluster.stop_mount("london-ws")
    stopped_names = [] if IS_CONTROL else ["tokyo-2"]
    cluster.stop_nodes(*stopped_names)
    cluster.destroy_site("london")
    result = cluster.run_command("fsck", tokyo, "--repair", "--json", check=False)
    cluster.start_nodes(*stopped_names)
    cluster.wait_until_healthy()
    if result.returncode:
        result = cluster.run_command("fsck", tokyo, "--repair", "--json")
    report_result("incomplete names of a tree that tokyo has cached whole", json.loads(result.stdout)["repair"]["incomplete"] or [], [])

    cluster.stop_mount("tokyo-ws")
    for name in list_node_names("tokyo"):
        cluster.stop_nodes(name)
        shutil.rmtree(cluster.get_data_directory(name) / "extents/cache")
        cluster.start_nodes(name)
        cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    report_result("readable files after the end of the site cache", sum(read_file(tokyo / path) == content for path in paths), FILE_COUNT)


run_scenario(run_recovery_without_one_node, ["tokyo", "london"], timeout_s=150)
