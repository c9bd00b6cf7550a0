#!/usr/bin/env python3
"""After a refused write, the file keeps a write lease that nobody uses, and cannot be moved (G18, B12).

The request for the write lease reaches the owner just before a cut, and its reply is lost. The mount never adopts or
releases the lease. After the heal, with the file closed everywhere, "move --wait" to a third site fails after a minute,
and blames a writer. With --control, the write returns before the cut.
"""
import os, time
from pathlib import Path
from history_common import report_result, run_reproduction


def check_promise(simulation, is_control):
    directory = Path(simulation.get_mount_point("vancouver-1"), "shot")
    directory.mkdir(), (directory / "scene").write_text("saved")
    simulation.run_roamfs("hold", directory, "--at", "vancouver").check_returncode()  # It keeps the write from pulling the file.
    descriptor = os.open(f"{simulation.get_mount_point('tokyo-1')}/shot/scene", os.O_RDWR)
    time.sleep(1)
    if is_control:
        os.pwrite(descriptor, b"x", 0)
    os.pread(descriptor, 5, 0)
    for site in ("vancouver", "london"):
        simulation.run_sim("link", site, "tokyo", "--down", "--one-way")
    if not is_control:
        try:
            os.pwrite(descriptor, b"x", 0)
            raise RuntimeError("the write in the cut succeeded, expected a refusal")
        except OSError as error:
            print(f"write in the cut: {error.strerror}")
    time.sleep(3 if is_control else 0)
    simulation.run_sim("heal")
    time.sleep(4)
    os.close(descriptor)
    time.sleep(6)
    result = simulation.run_roamfs("move", directory, "--to", "london", "--wait")
    return report_result("error of move --wait, 10 s after the heal", result.stderr.strip() if result.returncode else "", "")


run_reproduction(check_promise, mounts_per_site=1, shard_count=1)
