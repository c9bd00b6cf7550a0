#!/usr/bin/env python3
"""X1: rename(x, x) in a sticky directory gives EPERM while another mount removes x.

With --no-replace, EPERM proves that the kernel has found the source and no target: a target gives EEXIST first.
With --other-path, the target is ./x. With --control, the same mount removes x.
"""
import ctypes, errno, os, sys, time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from history_common import report_result, run_reproduction

FILE_COUNT, CALLER_UID, AT_FDCWD = 40, 2002, -100
RENAME_FLAGS = int("--no-replace" in sys.argv)
TARGET_PREFIX = b"./" if "--other-path" in sys.argv else b""


def rename_until_error(path):
    libc = ctypes.CDLL(None, use_errno=True)
    while libc.renameat2(AT_FDCWD, path, AT_FDCWD, TARGET_PREFIX + path, RENAME_FLAGS) == 0 or ctypes.get_errno() == errno.EEXIST:
        pass
    return errno.errorcode[ctypes.get_errno()]


def check_promise(simulation, is_control):
    local, remote = (Path(simulation.get_mount_point(mount), "sticky") for mount in ("vancouver-1", "tokyo-1"))
    local.mkdir(), local.chmod(0o1777)
    errors = set()
    with ProcessPoolExecutor(1, initializer=lambda: (os.chdir(local), os.setuid(CALLER_UID))) as executor:
        for name in map(str, range(FILE_COUNT)):
            (remote / name).touch()
            result = executor.submit(rename_until_error, name.encode())
            time.sleep(0.02)
            ((local if is_control else remote) / name).unlink()
            errors.add(result.result())
    return report_result("errors of rename", sorted(errors), ["ENOENT"])


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, shard_count=2, rtt_ms=2)
