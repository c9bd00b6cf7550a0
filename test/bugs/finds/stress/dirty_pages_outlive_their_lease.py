#!/usr/bin/env python3
"""No dirty page of a paused mount may stay readable after the close of another site's write (P2, bug 311).

A mount at tokyo stores into each page of --dirty-mib and is paused, beside --busy-process-count busy loops. vancouver then writes the file.
With --control, 4 MiB are dirty.
"""
import concurrent.futures
import ctypes
import mmap
import os
import signal
import subprocess
import sys
import time

from large_mapping_serves_stale_bytes import libc
from mapped_files_outlive_their_leases import create_sparse_file, overwrite_page
from stress_common import Cluster, log_message, parse_arguments, report_result

# The mapping belongs to another process, because each child of this one would save it by closing its copy of the descriptor.
WRITER_SOURCE = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
for offset in range(0, len(mapping), mmap.PAGESIZE):
    mapping[offset] = 1
print(flush=True)
sys.stdin.read()
"""


def add_arguments(parser):
    parser.add_argument("--dirty-mib", type=int, default=100)
    parser.add_argument("--busy-process-count", type=int, default=4)


def has_cached_page(address, size):
    vector = ctypes.create_string_buffer(size // mmap.PAGESIZE)
    libc.mincore(address, size, vector)
    return b"\1" in vector.raw


def main():
    arguments = parse_arguments(__doc__, add_arguments)
    size = (4 if arguments.control else arguments.dirty_mib) << 20
    with Cluster("--sites", 2, timeout=120) as cluster, concurrent.futures.ThreadPoolExecutor(1) as executor:
        writer_path, reader_path = (cluster.get_mount_path(name) + "/file" for name in ("vancouver-1", "tokyo-1"))
        create_sparse_file(writer_path, size)
        cluster.run_command("hold", writer_path, "--at", "vancouver")
        mount_process = cluster.get_processes()["mount-tokyo-1"]["pid"]
        with open(reader_path, "rb") as file:
            address = libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)
        children = [subprocess.Popen([sys.executable, "-c", WRITER_SOURCE, reader_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE)]
        children += [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(arguments.busy_process_count)]
        try:
            children[0].stdout.readline()
            os.kill(mount_process, signal.SIGSTOP)
            close, deadline = executor.submit(overwrite_page, writer_path, 0), time.monotonic() + 8
            while (seen_at := time.monotonic()) < deadline and has_cached_page(address, size):
                time.sleep(0.01)
            margin = close.result() - seen_at
        finally:
            os.kill(mount_process, signal.SIGCONT)
            for child in children:
                child.kill()
    log_message(f"the last page was dropped {margin:.2f} s before the close")
    report_result([f"a page was cached {-margin:.2f} s after the other site's close had returned"] if margin < 0 else [])


if __name__ == "__main__":
    main()
