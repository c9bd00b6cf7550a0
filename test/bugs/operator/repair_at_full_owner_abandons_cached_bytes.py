"""The recovery takes ENOSPC at an owner for a loss, so bytes that a third site has cached are not recovered.

tokyo owns a snapshot whose bytes are at paris, and london has cached all of it. paris is lost while tokyo is full. The
recovery must fail and name the lack of space. Once tokyo has space, its repetition must keep the bytes without london's cache.

--control leaves tokyo its space.
"""
from operator_common import *

MIB = 1 << 20


def run_recovery(cluster):
    cluster.start_nodes(*list_node_names("london", "paris"))
    cluster.start_nodes(*list_node_names("tokyo"), flags=["--capacity-mib", 40])
    cluster.wait_until_healthy()
    london, paris, tokyo = (cluster.start_mount(site, site) for site in ("london", "paris", "tokyo"))
    os.makedirs(tokyo / "shot/render")
    cluster.run_command("hold", tokyo / "shot", "--at", "tokyo")
    cluster.run_command("hold", tokyo / "shot/render", "--at", "paris")
    content = os.urandom(20 * MIB)
    write_file(paris / "shot/render/cache", content)
    cluster.run_command("seal", tokyo / "shot", "--as", tokyo / "snapshot")
    filler_paths = [] if IS_CONTROL else [tokyo / f"shot/filler{index}" for index in range(37)]
    for path in filler_paths:
        write_file(path, os.urandom(MIB))
    cluster.run_command("prefetch", london / "snapshot", "--wait")
    cluster.stop_mount("paris")

    cluster.stop_nodes(*list_node_names("paris"))
    removal = cluster.run_admin_command("site", "remove", "paris", "--accept-loss", check=False)
    report_result("site remove fails for lack of space", removal.returncode != 0 and "lacks space" in removal.stderr, not IS_CONTROL)
    for path in filler_paths:
        path.unlink()
    wait_until(lambda: cluster.run_admin_command("site", "remove", "paris", "--accept-loss", check=False).returncode == 0, "site remove succeeds", 120, 3)
    report_result("incomplete files", json.loads(cluster.run_command("fsck", tokyo, "--repair", "--json").stdout)["repair"]["incomplete"], [])

    cluster.stop_mount("tokyo")
    cluster.stop_nodes(*list_node_names("london"))
    for name in list_node_names("london"):  # This stands for an eviction.
        shutil.rmtree(cluster.get_data_directory(name) / "extents/cache")
    cluster.start_nodes(*list_node_names("london"))
    cluster.wait_until_healthy()
    report_result("the snapshot is intact without london's cache", read_file(cluster.start_mount("tokyo", "tokyo") / "snapshot/render/cache") == content, True)


run_scenario(run_recovery, ["london", "tokyo", "paris"])
