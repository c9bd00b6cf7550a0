#!/usr/bin/env python3
"""`trash restore` takes the newest entry of a name, whatever the nodes' clocks (S28; fix of 921).

tokyo's clocks are 40 s behind. A save truncates a name at vancouver. Another file gets that name at tokyo, where a save truncates it too.
--control leaves the clocks as they are.
"""
from admin_common import *


def test(simulation):
    vancouver, tokyo = simulation.get_mount_point("vancouver-1"), simulation.get_mount_point("tokyo-1")
    if not IS_CONTROL:
        simulation.run_sim("node", "set-clock", "tokyo-1", "--offset=-40s")
    for index in range(8):  # It needs a file in another shard than its directory.
        os.mkdir(f"{vancouver}/shot{index}")
        write_file(f"{vancouver}/shot{index}/scene", b"version 1")
        write_file(f"{vancouver}/shot{index}/scene", b"version 2")
        os.rename(f"{vancouver}/shot{index}/scene", f"{vancouver}/shot{index}/scene.bak")
        simulation.run_roamfs("move", f"{vancouver}/shot{index}", "--to", "tokyo", "--wait", check=True)
        os.mkdir(f"{tokyo}/shot{index}/work")
        write_file(f"{tokyo}/shot{index}/work/scene", b"version 3")
        os.rename(f"{tokyo}/shot{index}/work/scene", f"{tokyo}/shot{index}/scene")
        write_file(f"{tokyo}/shot{index}/scene", b"version 4")
        simulation.run_roamfs("trash", "restore", f"{vancouver}/shot{index}/scene", "--as", f"{vancouver}/restored{index}", check=True)
        content = read_file(f"{vancouver}/restored{index}")
        report_result(content == b"version 3", "restored content", content, b"version 3")


run_test(test, "--trash-retention", "24h", "--sites", "2", "--nodes-per-site", "1")
