#!/usr/bin/env python3
"""G26, X1: if a mount's clock is 2 s AHEAD of the nodes', a mkdir beside its buffered create changes neither time of the directory.

--control leaves the offset out.
"""
from history_common import *


def check_directory_times(simulation, is_control):
    library = Path(simulation.get_mount_point("vancouver-1"), "library")
    simulation.run_sim("mount", "set-clock", "vancouver-1", "--offset=" + ("0s" if is_control else "2s"))
    time.sleep(1)
    library.mkdir()
    descriptor = os.open(library / "install.log", os.O_WRONLY | os.O_CREAT)
    before = library.stat()
    (library / "plugin").mkdir()
    os.close(descriptor)
    time.sleep(4)
    after = library.stat()
    return all([report_result("the mkdir has changed the directory's mtime", after.st_mtime_ns != before.st_mtime_ns, True),
                report_result("the mkdir has changed the directory's ctime", after.st_ctime_ns != before.st_ctime_ns, True)])


run_reproduction(check_directory_times, node_counts=(3,), mounts_per_site=1, shard_count=2)
