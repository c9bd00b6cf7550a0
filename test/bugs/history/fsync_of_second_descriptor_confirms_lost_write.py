#!/usr/bin/env python3
"""B1, G1, X1: fsync through a second descriptor of the same mount succeeds although the file's earlier write was discarded.

Both descriptors are open from before the write, as in a program that syncs in another thread or process. --control leaves the pause out.
"""
import multiprocessing
from history_common import *


def get_sync_error(descriptor):
    try:
        return os.fsync(descriptor)
    except OSError as error:
        return errno.errorcode[error.errno]


def check_second_descriptor(simulation, is_control):
    writer_path, reader_path = (Path(simulation.get_mount_point(mount), "file") for mount in simulation.mounts)
    writer_path.write_bytes(b"old")
    fault_pool = multiprocessing.Pool(1)  # A later child would close the inherited descriptors, which blocks on the paused mount.
    write_descriptor, sync_descriptor = os.open(writer_path, os.O_RDWR), os.open(writer_path, os.O_RDWR)
    os.pwrite(write_descriptor, b"new", 0)
    if not is_control:
        fault_pool.apply(simulation.run_sim, ("mount", "pause", "vancouver-1"))
    reader_path.stat()
    if not is_control:
        fault_pool.apply(simulation.run_sim, ("mount", "resume", "vancouver-1"))
    time.sleep(2)
    errors = [get_sync_error(sync_descriptor), get_sync_error(os.open(writer_path, os.O_RDWR))]
    content = reader_path.read_bytes()
    print(f"fsync of the second and of a new descriptor: {errors}; content: {content}; later fsync of the first descriptor: {get_sync_error(write_descriptor)}")
    return report_result("fsync has confirmed a lost write", None in errors[:1] and content != b"new", False)


run_reproduction(check_second_descriptor, node_counts=(3,), mounts_per_site=2, shard_count=2)
