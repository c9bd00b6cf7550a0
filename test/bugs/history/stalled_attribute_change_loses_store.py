#!/usr/bin/env python3
"""A thread that stalls in fchmod, link or ftruncate cuts another mount's append out of the page cache, with a store that fsync then confirms (B1, B13).

With --control, the call returns before the append.
"""
import contextlib, errno, os
from history_common import OpenFile, report_result, run_reproduction
from stall_common import CLUSTER_OPTIONS, create_file, stall_call

SIZE = 100


def store_last_byte(file):
    try:
        return file.write_range("mmap", 2 * SIZE - 1, b"S") == 1
    except OSError as error:
        if error.errno != errno.EFAULT:
            raise
        print("the page fault has failed (bug 336)")
        return False


def check_change(simulation, change, is_control):
    owner_path, path = create_file(simulation, change, b"a" * (SIZE + (change == "ftruncate")))
    file = OpenFile(path, os.O_RDWR)
    file.get_address()
    call, is_reply_due = {
        "fchmod": (lambda: os.fchmod(file.descriptor, 0o600), lambda: owner_path.stat().st_mode & 0o777 == 0o600),
        "link": (lambda: os.link(path, f"{path}-link"), lambda: owner_path.stat().st_nlink == 2),
        "ftruncate": (lambda: os.ftruncate(file.descriptor, SIZE), lambda: owner_path.stat().st_size == SIZE),
    }[change]
    with contextlib.nullcontext(call()) if is_control else stall_call(call, is_reply_due) as is_stalled:
        assert is_control or is_stalled, "the call returned before the stall"
        with owner_path.open("ab") as appender:
            appender.write(b"b" * SIZE)
        is_stored = store_last_byte(file)
    assert is_stored or store_last_byte(file), "the page fault fails after the stall too"
    expected = b"a" * SIZE + b"b" * (SIZE - 1) + b"S"
    mapped = file.read_range("mmap", 0, len(expected))
    os.fsync(file.descriptor), file.close_file()
    return all([report_result(f"last bytes of {source} after {change}", content[len(expected) - 4 :], expected[-4:])
                for source, content in (("the mapping", mapped), ("the saved file", owner_path.read_bytes()))])


run_reproduction(lambda simulation, is_control: all([check_change(simulation, change, is_control) for change in ("fchmod", "link", "ftruncate")]), **CLUSTER_OPTIONS)
