#!/usr/bin/env python3
"""At a byte quota, a larger overwrite leaves 0 bytes if its first call is committed by itself: a write with O_SYNC or O_DSYNC, or
the ftruncate(2) with which a program sets the size before it writes.

Expected: the old content, or as many of the new bytes as the file had (docs/quotas.md, and "no overwrite ends empty" of issue 48).

--control writes the same bytes without O_SYNC and without ftruncate(2).
"""
from admin_common import *

OLD_SIZE, NEW_SIZE = 300_000, 300_001


def overwrite_file(path, method):
    descriptor = os.open(path, os.O_WRONLY | os.O_TRUNC | {"O_SYNC": os.O_SYNC, "O_DSYNC": os.O_DSYNC}.get(method, 0))
    try:
        if method == "ftruncate":
            os.ftruncate(descriptor, NEW_SIZE)
        remaining = b"n" * NEW_SIZE
        while remaining:
            remaining = remaining[os.write(descriptor, remaining):]
    finally:
        os.close(descriptor)


def test(simulation):
    show, methods = f"{simulation.get_mount_point('vancouver-1')}/show", ("buffered",) if IS_CONTROL else ("O_SYNC", "O_DSYNC", "ftruncate")
    make_directory(show, 0o777)
    write_file(f"{show}/other", bytes(2 << 20))
    for method in methods:
        write_file(f"{show}/{method}", b"o" * OLD_SIZE, 0o644, ALICE_UID, ALICE_UID)
    simulation.run_roamfs("quota", "set", show, "--bytes", "1MiB", check=True)
    time.sleep(6)
    for method in methods:
        outcome = run_as_user(ALICE_UID, lambda: get_errno_name(overwrite_file, f"{show}/{method}", method))
        require_condition(outcome == "EDQUOT", f"the overwrite gave {outcome}, expected EDQUOT")
        time.sleep(1)
        size = len(read_file(f"{show}/{method}"))
        report_result(size == OLD_SIZE, f"size after the refused overwrite ({method})", size, OLD_SIZE)


run_test(test, "--sites", "1")
