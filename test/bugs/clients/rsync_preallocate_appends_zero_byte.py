#!/usr/bin/env python3
"""`rsync --sparse --preallocate` into a mount exits with 0, and each file of an odd size has an additional zero byte.

rsync allocates one byte too many, and truncates only if st_blocks shows the allocation.
--control omits --preallocate.
"""
import os

from clients_common import IS_CONTROL, report_check, run_check, run_command

SIZES = (1, 100, 213, 4097, 65537, 1 << 20, 1000001)


def check_copies(simulation):
    (source := simulation.work_directory / "source").mkdir()
    for size in SIZES:
        (source / str(size)).write_bytes(os.urandom(size))
    for description, parent in (("local disk", simulation.work_directory), ("mount", simulation.get_mount_path("vancouver"))):
        run_command("rsync", "-a", "--sparse", *([] if IS_CONTROL else ["--preallocate"]), f"{source}/", parent / "copy")
        wrong_sizes = {size: len(content) for size in SIZES
                       if (content := (parent / "copy" / str(size)).read_bytes()) != (source / str(size)).read_bytes()}
        report_check(not wrong_sizes, f"{description}: sizes of the differing copies, by source size", wrong_sizes, {})


run_check(check_copies)
