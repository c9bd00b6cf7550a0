"""Bytes that a direct read of another mount delivers into a shared mapping are lost if the file is mapped again meanwhile.

The mount of the mapped file gets no request for that read.

With --control, the file is mapped again after the read has ended.
"""
import concurrent.futures
import mmap
import os
import time

from mount_common import read_file, report_result, run_main, write_file

LENGTH = 1 << 18


def check_read(simulation, is_control):
    input_path, output_path = f"{simulation.mounts['east-2']}/held/input", f"{simulation.mounts['east-1']}/output"
    os.mkdir(f"{simulation.mounts['west-1']}/held")
    write_file(f"{simulation.mounts['west-1']}/held/input", b"n" * LENGTH)
    simulation.run_roamfs("hold", f"{simulation.mounts['west-1']}/held", "--at", "west")
    write_file(output_path, b"o" * LENGTH)
    with open(output_path, "r+b") as output, mmap.mmap(output.fileno(), LENGTH) as mapping, open(input_path, "rb") as source:
        mapping.read()
        write_file(f"{simulation.mounts['west-1']}/held/input", b"n" * LENGTH)  # The read must cross the link.
        read = concurrent.futures.ThreadPoolExecutor(1).submit(os.preadv, source.fileno(), [mapping], 0)
        time.sleep(0.1)
        if is_control:
            read.result()
        mmap.mmap(output.fileno(), LENGTH).close()
        assert read.result() == LENGTH, "the read was short"
        mapping.flush()
    report_result(f"bytes of the read among {LENGTH}", read_file(output_path).count(b"n"), LENGTH)


run_main(check_read, round_trip="300ms")
