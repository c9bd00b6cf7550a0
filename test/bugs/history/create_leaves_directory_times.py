#!/usr/bin/env python3
"""G26, X1, X23: if the nodes' clocks are 2 s ahead of a mount's, its creates change neither the mtime nor the ctime of their directory.

A running Python at another site, which caches a listing until that mtime changes, then never finds the saved module. --control leaves the offset out.
"""
import importlib.util, sys
from history_common import *


def check_directory_times(simulation, is_control):
    vancouver, tokyo = (Path(simulation.get_mount_point(mount), "library") for mount in simulation.mounts)
    for node in simulation.nodes["vancouver"]:
        simulation.run_sim("node", "set-clock", node, "--offset=" + ("0s" if is_control else "2s"))
    time.sleep(2)
    vancouver.mkdir()
    sys.path.append(str(tokyo))
    before = tokyo.stat()
    assert importlib.util.find_spec("plugin") is None, "the module exists before its create"
    time.sleep(0.1)
    (vancouver / "plugin.py").write_text("VERSION = 1\n")
    time.sleep(8)
    assert os.listdir(tokyo) == ["plugin.py"], "the listing lacks the module"
    after = tokyo.stat()
    return all([report_result("the create has changed the directory's mtime", after.st_mtime_ns != before.st_mtime_ns, True),
                report_result("the create has changed the directory's ctime", after.st_ctime_ns != before.st_ctime_ns, True),
                report_result("Python finds the module 8 s after its save", importlib.util.find_spec("plugin") is not None, True)])


run_reproduction(check_directory_times, node_counts=(3, 3), mounts_per_site=1, shard_count=2)
