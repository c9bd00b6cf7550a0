#!/usr/bin/env python3
"""B1, G1, X1: `sync FILE` succeeds for a discarded write although no program has been told of the loss.

The exec of that command closes its copy of the writer's descriptor, and the kernel drops the error. --control lets the command inherit the descriptor.
With --replace, dup2 has closed the last descriptor, which reports no error either.
"""
import multiprocessing
import sys
from history_common import *


def check_sync_command(simulation, is_control):
    writer_path, reader_path = (Path(simulation.get_mount_point(mount), "file") for mount in simulation.mounts)
    writer_path.write_bytes(b"old")
    fault_pool = multiprocessing.Pool(1)  # A later child would close the inherited descriptor, which saves the write.
    descriptor = os.open(writer_path, os.O_WRONLY)
    os.write(descriptor, b"new")
    fault_pool.apply(simulation.run_sim, ("mount", "pause", "vancouver-1"))
    reader_path.stat()
    fault_pool.apply(simulation.run_sim, ("mount", "resume", "vancouver-1"))
    time.sleep(2)
    if "--replace" in sys.argv and not is_control:
        os.dup2(sys.stdout.fileno(), descriptor)
    exit_code = subprocess.run(["sync", writer_path], pass_fds=[descriptor] if is_control else []).returncode
    content = reader_path.read_bytes()
    print(f"exit code of sync: {exit_code}; content: {content}")
    return report_result("fsync has confirmed a lost write", exit_code == 0 and content != b"new", False)


run_reproduction(check_sync_command, node_counts=(3,), mounts_per_site=2, shard_count=2)
