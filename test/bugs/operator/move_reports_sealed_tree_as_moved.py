#!/usr/bin/env python3
"""`move --wait` reports that a site owns a subtree of which a sealed tree has stayed behind, and `site remove` then loses it (O19).

The script follows the advice of `site remove` for a site that still runs: "move its files away and stop its nodes first".
The move must fail, mention the sealed tree, or take it along. --control does not seal the directory.
"""
import os

from operator_common import IS_CONTROL, list_node_names, read_file, report_result, run_scenario, write_file


def retire_site(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    os.makedirs(tokyo / "library/v012")
    write_file(tokyo / "library/v012/oak.usd", b"published")
    cluster.run_command("move", tokyo / "library", "--to", "london", "--wait")
    if not IS_CONTROL:
        cluster.run_command("seal", tokyo / "library/v012")
    print("    ", cluster.run_admin_command("site", "remove", "london", check=False).stderr.strip())
    move = cluster.run_command("move", tokyo, "--to", "tokyo", "--wait", check=False)
    print("    ", move.stderr.strip())
    if move.returncode != 0 or "sealed" in move.stdout + move.stderr:
        return
    cluster.destroy_site("london")
    cluster.run_command("fsck", tokyo, "--repair")
    report_result("content after the removal of london", read_file(tokyo / "library/v012/oak.usd"), b"published")


run_scenario(retire_site, ["tokyo", "london"])
