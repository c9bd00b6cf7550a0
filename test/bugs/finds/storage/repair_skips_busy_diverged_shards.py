#!/usr/bin/env python3
"""`fsck --repair` must repair diverged replicas of a shard that is in use, or must fail (docs/operations.md § fsck; 806).

$ROAMFS_FORMAT_3 (10fae959) and $ROAMFS_FORMAT_4 (e8c9515e) make one node diverge, as in 806. With $ROAMFS, six processes then save small files
during `fsck --repair`. If that exits with 0, `fsck` must find no corruption once the saves have ended. --control leaves out the saves.
"""
import storage_common
from storage_common import *

DIRECTORY_COUNT, WRITER_COUNT = 16, 6
WRITER_SOURCE = f"""
import itertools, sys
for index in itertools.count():
    with open(f"{{sys.argv[1]}}/{{index % {DIRECTORY_COUNT}}}/{{sys.argv[2]}}-{{index}}", "w") as file:
        file.write("content")
"""


def select_program(variable):
    storage_common.PROGRAM = require_condition(os.environ.get(variable), f"{variable} is not set")


def restart_nodes(cluster, variable):
    select_program(variable)
    for node in cluster.nodes.values():
        node.stop_process(signal.SIGTERM)
    for node in cluster.nodes.values():
        node.start_node()
    time.sleep(5)
    require_condition(wait_until(cluster.is_healthy, 30), "the site is not healthy after 30 s")


def reproduce(cluster):
    select_program("ROAMFS_FORMAT_3")
    cluster.init_cluster({"tokyo": "---"}, "--shards", "4")
    cluster.start_cluster()
    mount = cluster.add_mount("tokyo")
    cluster.nodes["tokyo-1"].stop_process()
    os.mkdir(f"{mount.path}/approved")
    for index in range(DIRECTORY_COUNT):
        os.makedirs(f"{mount.path}/work/{index}")
        os.rename(f"{mount.path}/work/{index}", f"{mount.path}/approved/{index}")
    time.sleep(2)
    mount.stop_mount()
    restart_nodes(cluster, "ROAMFS_FORMAT_4")
    restart_nodes(cluster, "ROAMFS")
    mount.start_mount()
    log_event("diverged shards:", require_condition(cluster.run_fsck()["corrupt"], "no shard has diverged"))

    writers = [subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, f"{mount.path}/approved", str(index)]) for index in range(0 if IS_CONTROL else WRITER_COUNT)]
    try:
        time.sleep(2)
        result = cluster.run_admin("fsck", "--repair", check=False, timeout=60)
    finally:
        for writer in writers:
            writer.kill()
            writer.wait()
    log_event(f"fsck --repair has copied {result.stdout.count('copying shard')} shards, and exits with {result.returncode}")
    time.sleep(4)
    corrupt_count = cluster.run_fsck()["corrupt"]
    report_result("diverged shards after a successful repair", corrupt_count, 0, corrupt_count == 0 or result.returncode != 0)


run_reproduction(reproduce)
