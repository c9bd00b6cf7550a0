"""`move --wait` of the whole tree reports that tokyo owns it, although only london stores a sealed tree's bytes.

The operator retires london as the refusal of `site remove` says: "move its files away, copy its sealed trees with
seal --copy-at, and stop its nodes first". `move` counts only the sealed trees that another site owns. It says nothing
about one that the destination owns and whose extents stay at london, so its saved file is lost.

--no-move leaves the `move` out, and expects that `site remove` names the tree.
--control moves the subdirectory to tokyo before the seal.
"""
from operator_common import *


def run_site_retirement(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo, london = cluster.start_mount("tokyo-ws", "tokyo"), cluster.start_mount("london-ws", "london")
    content = os.urandom(3 << 20)
    os.makedirs(tokyo / "show/v1")
    os.mkdir(london / "show/v1/frames")
    write_file(london / "show/v1/frames/0001.exr", content)
    if IS_CONTROL:
        cluster.run_command("move", tokyo / "show/v1/frames", "--to", "tokyo", "--wait")
    cluster.run_command("seal", tokyo / "show/v1")
    if (owner := json.loads(cluster.run_command("where", tokyo / "show/v1", "--json").stdout)["owner"]) != "tokyo":
        raise SetupError(f"the owner of the sealed tree is {owner}, not tokyo")

    if "--no-move" in sys.argv and not IS_CONTROL:
        cluster.stop_mount("london-ws")
        cluster.stop_nodes(*list_node_names("london"))
        result = cluster.run_admin_command("site", "remove", "london", check=False)
        print(result.stdout, result.stderr)
        return report_result("`site remove` names the sealed tree", "show/v1" in result.stdout + result.stderr, True)
    result = cluster.run_command("move", tokyo, "--to", "tokyo", "--wait")
    print(result.stderr.strip())
    if "sealed" in result.stdout + result.stderr:
        cluster.run_command("seal", tokyo / "show/v1", "--copy-at", "tokyo", "--wait")
    cluster.stop_mount("london-ws")
    cluster.stop_nodes(*list_node_names("london"))
    cluster.run_admin_command("site", "remove", "london")
    repair = json.loads(cluster.run_command("fsck", tokyo, "--repair", "--json").stdout)["repair"]
    report_result("incomplete names after the retirement of london", repair["incomplete"] or [], [])
    actual = read_file(tokyo / "show/v1/frames/0001.exr")
    report_result("the saved file", "its content" if actual == content else actual[:40], "its content")


run_scenario(run_site_retirement, ["tokyo", "london"], timeout_s=120)
