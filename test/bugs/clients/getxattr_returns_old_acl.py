"""getxattr can return the old ACL of a directory after an open on the same mount was refused by the new one.

Another mount of the remote site changes the ACL. The kernel's check of the open gets the old ACL without a lease, and the mount's
check of its OPENDIR gets the new one. There is no fault. --control makes no open during the change.
"""
import os
import struct
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from ctypes import CDLL
from multiprocessing import get_context
from pathlib import Path

from clients_common import IS_CONTROL, Simulation, report_check, require_condition, run_check

ACL_NAME = "system.posix_acl_access"
DIRECTORY_COUNT, ROUND_COUNT, READER_ID = 8, 12, 1002
set_thread_user = CDLL(None).setfsuid


def encode_acl(reader_bits: int) -> bytes:
    entries = [(0x01, 7, -1), (0x02, reader_bits, READER_ID), (0x04, 0, -1), (0x10, 5, -1), (0x20, 0, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)


def is_open_refused(path: Path) -> bool:
    set_thread_user(READER_ID)
    try:
        os.close(os.open(path, os.O_RDONLY))
    except PermissionError:
        return True
    finally:
        set_thread_user(0)
    return False


def count_old_acls(changed_path: Path, read_path: Path) -> int:
    # The LOOKUP of a path would start an asynchronous invalidation, which usually precedes the getxattr.
    old_count, descriptor = 0, os.open(read_path, os.O_RDONLY)
    with ThreadPoolExecutor(1) as executor:
        for _ in range(ROUND_COUNT):
            os.setxattr(changed_path, ACL_NAME, encode_acl(5))
            time.sleep(0.4)
            require_condition(not is_open_refused(read_path), "the ACL does not admit the reader")
            change = executor.submit(os.setxattr, changed_path, ACL_NAME, encode_acl(0))
            while not (IS_CONTROL or change.done() or is_open_refused(read_path)):
                pass
            change.result()
            time.sleep(0.01)
            old_count += os.getxattr(descriptor, ACL_NAME) != encode_acl(0)
    os.close(descriptor)
    return old_count


def check_acls(simulation: Simulation) -> None:
    require_condition(os.geteuid() == 0, "only root can act as another user")
    names = [f"shot/{index}" for index in range(DIRECTORY_COUNT)]
    for name in names:
        (simulation.get_mount_path("vancouver") / name).mkdir(parents=True)
    changing_mount = simulation.get_mount_path("tokyo")
    reading_mount = changing_mount.with_name("tokyo-2")
    with ProcessPoolExecutor(DIRECTORY_COUNT, get_context("fork")) as executor:
        old_count = sum(executor.map(count_old_acls, [changing_mount / name for name in names], [reading_mount / name for name in names]))
    report_check(old_count == 0, f"old ACLs after {DIRECTORY_COUNT * ROUND_COUNT} changes", old_count, 0)


run_check(check_acls, "--sites", "2", "--shards", "4", "--mounts-per-site", "2")
