#!/usr/bin/env python3
"""At a byte quota, ftruncate to 0 is not saved although an earlier ftruncate was the descriptor's first change (P1, docs/quotas.md).

1. ftruncate(200000), ftruncate(0), and a refused write. No fault.
2. The same two truncations, and SIGKILL of the mount.

--control makes the first change by pwrite instead.
"""
from admin_common import *


def truncate_after_first_change(path):
    descriptor = os.open(path, os.O_WRONLY)
    if IS_CONTROL:
        os.pwrite(descriptor, b"o", 0)
    else:
        os.ftruncate(descriptor, 200_000)
    os.ftruncate(descriptor, 0)
    return descriptor


def test(simulation):
    show = f"{simulation.get_mount_point('vancouver-1')}/show"
    make_directory(show, 0o777)
    for name in "write", "kill", "filler1", "filler2", "filler3", "filler4", "filler5":
        write_file(f"{show}/{name}", b"o" * 300_000)
    simulation.run_roamfs("quota", "set", show, "--bytes", "1MiB", check=True)
    killed_show = simulation.start_mount("killed", "vancouver") + "/show"
    time.sleep(6)

    descriptor = truncate_after_first_change(f"{show}/write")
    print("write and close:", get_errno_name(os.write, descriptor, b"n" * 400_000), get_errno_name(os.close, descriptor))
    old_count = read_file(f"{killed_show}/write").count(b"o")
    report_result(old_count == 0, "old bytes after ftruncate and a refused write", old_count, 0)

    descriptor = truncate_after_first_change(f"{killed_show}/kill")
    time.sleep(1)
    simulation.mount_processes[-1][0].kill()
    size = len(read_file(f"{show}/kill"))
    get_errno_name(os.close, descriptor)
    report_result(size == 0, "size after ftruncate and the death of the mount", size, 0)


run_test(test, "--sites", "1")
