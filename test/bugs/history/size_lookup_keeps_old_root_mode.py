#!/usr/bin/env python3
"""After another site's chmod of the root has returned, a mount still checks the previous mode.

The mount has files open that another mount appends to. Each of its size lookups invalidates the root's attributes, so the kernel
ignores the reply to a user's concurrent permission check. With --control, nothing appends.
"""
import collections, multiprocessing
from history_common import *

ROUND_COUNT, FILE_COUNT, USER_ID = 60, 3, 1234


def use_file(path, is_appender):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND if is_appender else os.O_RDONLY)
    while True:
        os.write(descriptor, b"x") if is_appender else os.lseek(descriptor, 0, os.SEEK_END)
        time.sleep(0.02)


def check_promise(simulation, is_control):
    owner, reader, appender = (Path(simulation.get_mount_point(mount)) for mount in ("vancouver-1", "tokyo-1", "tokyo-2"))
    (appender / "logs").mkdir()
    processes, wrong_results = [], collections.Counter()
    for index in range(FILE_COUNT):
        (appender / f"logs/{index}").write_bytes(b"x" * 10000)
        processes += [multiprocessing.Process(target=use_file, args=(root / f"logs/{index}", root == appender), daemon=True) for root in [reader] + [appender] * (not is_control)]
    for process in processes:
        process.start()
    root_descriptor = os.open(reader, os.O_PATH)
    try:
        for index in range(ROUND_COUNT):
            time.sleep(0.2)
            mode = (0o700, 0o755)[index % 2]
            owner.chmod(mode)
            os.seteuid(USER_ID)
            try:
                os.stat("logs", dir_fd=root_descriptor)
                result = "success"
            except PermissionError:
                result = "EACCES"
            finally:
                os.seteuid(0)
            if (result == "success") != (mode == 0o755):
                wrong_results[f"{result} with mode {mode:o}"] += 1
    finally:
        os.close(root_descriptor)
        for process in processes:
            process.kill(), process.join()
    return report_result(f"wrong results of a user's stat after {ROUND_COUNT} changes of the root's mode", dict(wrong_results), {})


run_reproduction(check_promise, node_counts=(3, 3), shard_count=2, rtt_ms=80)
