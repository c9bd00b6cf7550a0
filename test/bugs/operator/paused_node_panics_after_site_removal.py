#!/usr/bin/env python3
"""Between `site remove` and the end of `fsck --repair`, a node that pauses for 2 s panics when it resumes (R8, G15).

tokyo reads its own file below a directory of the removed site. Each of its nodes is paused in turn.
--control cuts london off in the same way, but does not remove it.
"""
import os
import re
import signal
import time

from operator_common import IS_CONTROL, SetupError, list_node_names, read_file, report_result, run_scenario, write_file

PAUSE_S = 2
SHOW_COUNT = 8


def check_pauses(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    paths = [tokyo / f"show{index}/shot/scene.usd" for index in range(SHOW_COUNT)]
    for path in paths:
        os.makedirs(path.parent)
        write_file(path, b"saved")
        cluster.run_command("hold", path.parent.parent, "--at", "london")
        cluster.run_command("hold", path.parent, "--at", "tokyo")
    cluster.stop_nodes(*list_node_names("london"), signal_number=signal.SIGKILL)
    if IS_CONTROL:
        time.sleep(5)
    else:
        cluster.run_admin_command("site", "remove", "london", "--accept-loss")
    for name in list_node_names("tokyo"):
        if any(read_file(path) != b"saved" for path in paths):
            raise SetupError("tokyo cannot read its own files")
        cluster.nodes[name].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        cluster.nodes[name].send_signal(signal.SIGCONT)
        time.sleep(3)
        panics = re.findall(r"^panic: .*", cluster.read_log(name), re.MULTILINE)
        report_result(f"exit status and panics of {name} after a pause of {PAUSE_S} s", (cluster.nodes[name].poll(), panics), (None, []))
        if cluster.nodes[name].poll() is not None:
            break


run_scenario(check_pauses, ["tokyo", "london"])
