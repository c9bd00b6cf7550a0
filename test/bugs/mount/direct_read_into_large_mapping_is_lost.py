"""One thread reads 128 MiB of a local file with O_DIRECT into a shared mapping, and loses pages. Nothing else uses the file.

The mount dropped the pages of a file above 64 MiB, including those that the read had pinned.

With --control, the file has 32 MiB.
"""
import mmap
import os
import tempfile

from mount_common import read_file, report_result, run_main, write_file


def check_read(simulation, is_control):
    length = (32 if is_control else 128) << 20
    # /tmp may be a tmpfs, which pins no page.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as source_directory:
        write_file(f"{source_directory}/source", b"n" * length)
        source = os.open(f"{source_directory}/source", os.O_RDONLY | os.O_DIRECT)
    output_path = f"{simulation.mounts['east-1']}/output"
    with open(output_path, "w+b") as output:
        output.truncate(length)
        with mmap.mmap(output.fileno(), length) as mapping:
            assert os.preadv(source, [mapping], 0) == length, "the read was short"
            mapping.flush()
    os.close(source)
    report_result("lost pages", read_file(output_path).count(0) // mmap.PAGESIZE, 0)


run_main(check_read)
