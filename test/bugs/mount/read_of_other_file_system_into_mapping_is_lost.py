"""Bytes that a direct read of another file system delivers into a shared mapping are lost if the file is mapped again meanwhile.

No mount of roamfs gets a request for that read. A minimal FUSE server stands in for a slow disk with O_DIRECT.

With --control, the file is mapped again after the read has ended.
"""
import concurrent.futures
import mmap
import os

from minimal_fuse_common import mount_minimal_file_system
from mount_common import read_file, report_result, run_main, write_file

LENGTH = 1 << 16


def check_read(simulation, is_control):
    output_path = f"{simulation.mounts['east-1']}/output"
    write_file(output_path, b"o" * LENGTH)
    with (mount_minimal_file_system(b"n" * LENGTH, read_delay=3) as (input_path, _, log), open(input_path, "rb") as source,
          open(output_path, "r+b") as output, mmap.mmap(output.fileno(), LENGTH) as mapping):
        read = concurrent.futures.ThreadPoolExecutor(1).submit(os.preadv, source.fileno(), [mapping], 0)
        log.recv()  # The pages are pinned.
        if is_control:
            read.result()
        mmap.mmap(output.fileno(), LENGTH).close()
        assert read.result() == LENGTH, "the read was short"
        mapping.flush()
    report_result(f"bytes of the read among {LENGTH}", read_file(output_path).count(b"n"), LENGTH)


run_main(check_read)
