#!/usr/bin/env python3
"""A program that keeps appending to an open log makes "move --wait" of its directory fail with EBUSY after a minute.

With --fsync, the program saves each line, and with --lock it holds a lock on the log. With --control, it has closed the log before the move.
"""
import fcntl, multiprocessing, os, sys, time
from pathlib import Path
from history_common import report_result, run_reproduction


def get_line(index):
    return b"%999d\n" % index


def append_lines(path, stop, line_count):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    if "--lock" in sys.argv:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
    while not stop.wait(0.01):
        os.write(descriptor, get_line(line_count.value))
        if "--fsync" in sys.argv:
            os.fsync(descriptor)
        line_count.value += 1
    os.close(descriptor)


def check_promise(simulation, is_control):
    directory = Path(simulation.get_mount_point("vancouver-1"), "shot")
    stop, line_count = multiprocessing.Event(), multiprocessing.Value("q", 100)
    directory.mkdir(), (directory / "log").write_bytes(b"".join(map(get_line, range(line_count.value))))
    writer = multiprocessing.Process(target=append_lines, args=(directory / "log", stop, line_count))
    writer.start()
    time.sleep(1)
    if is_control:
        stop.set(), writer.join()
    result = simulation.run_roamfs("move", directory, "--to", "london", "--wait")
    time.sleep(1)
    stop.set(), writer.join()
    content = Path(simulation.get_mount_point("london-1"), "shot/log").read_bytes()
    return all([report_result("error of move --wait", result.stderr.strip() if result.returncode else "", ""),
                report_result("exit status of the writer", writer.exitcode, 0),
                report_result("the log has each line once", content == b"".join(map(get_line, range(line_count.value))), True)])


run_reproduction(check_promise, mounts_per_site=1, shard_count=1)
