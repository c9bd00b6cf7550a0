#!/usr/bin/env python3
"""G17, G24, X12: open files of a reachable owner fail while the owner of the root directory is cut off.

london has files of tokyo open, and only vancouver, which owns the root, is cut off. --control leaves the cut out.
--pinned keeps the cut, but london owns a directory and thus has a path pin of the root.
"""
import sys
from history_common import *


def get_result(function):
    try:
        return function()
    except OSError as error:
        return errno.errorcode[error.errno]


def check_open_files(simulation, is_control):
    tokyo, london = (Path(simulation.get_mount_point(mount), "shot") for mount in ("tokyo-1", "london-1"))
    for directory, site in [(tokyo, "tokyo")] + [(london.with_name("other"), "london")] * ("--pinned" in sys.argv):
        directory.mkdir()
        simulation.run_roamfs("hold", directory, "--at", site).check_returncode()
        simulation.run_roamfs("move", directory, "--to", site, "--wait").check_returncode()
    (tokyo / "log").write_bytes(b"x" * 10000)
    (tokyo / "output").write_bytes(b"x" * 100000)
    log, output = OpenFile(london / "log", os.O_RDONLY), OpenFile(london / "output", os.O_WRONLY)
    try:
        if not is_control:
            simulation.run_sim("partition", "vancouver", "tokyo,london")
        time.sleep(6)
        with open(tokyo / "log", "ab") as file:
            file.write(b"y" * 100)
        results = [report_result(f"length by {method}", get_result(lambda: len(log.read_range(method, 0, 10100))), 10100) for method in ("pread", "mmap", "sendfile")]
        results.append(report_result("SEEK_END", get_result(lambda: os.lseek(log.descriptor, 0, os.SEEK_END)), 10100))
        os.write(output.descriptor, bytes(MIB))
        start_time = time.monotonic()
        os.stat(tokyo / "output")
        results.append(report_result("the owner's stat after a write of 1 MiB takes under 1.5 s", time.monotonic() - start_time < 1.5, True))
        buffer = ctypes.create_string_buffer(3)
        results.append(report_result("the next write(2)", get_result(lambda: call_kernel(1, output.descriptor, ctypes.addressof(buffer), 3)), 3))
        return all(results)
    finally:
        log.close_file(), output.close_file()


run_reproduction(check_open_files, mounts_per_site=1)
