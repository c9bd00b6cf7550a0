#!/usr/bin/env python3
"""In a cut, a site cannot move its own directory between two directories that it owns (G17).

tokyo holds show/sequence/shot/ and show/trash/, and vancouver owns show/ and show/sequence/. The cut interrupts nothing.
The rename of shot/old/ to trash/old/ is refused, while that of a file between the same directories succeeds.
With --control, tokyo owns sequence/ too.
"""
import errno, os, time
from pathlib import Path
from history_common import report_result, run_reproduction


def get_rename_error(source, target):
    try:
        return os.rename(source, target)
    except OSError as error:
        return errno.errorcode[error.errno]


def check_promise(simulation, is_control):
    remote, local = (Path(simulation.get_mount_point(mount), "show") for mount in ("vancouver-1", "tokyo-1"))
    (remote / "sequence/shot/old").mkdir(parents=True), (remote / "trash").mkdir(), (remote / "sequence/shot/file").touch()
    for name, site in ((".", "vancouver"), ("trash", "tokyo"), ("sequence" if is_control else "sequence/shot", "tokyo")):
        simulation.run_roamfs("hold", remote / name, "--at", site).check_returncode()
    time.sleep(10)  # vancouver drops its unused pins.
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(5)
    results = [report_result(f"error of the rename of {name}", get_rename_error(local / "sequence/shot" / name, local / "trash" / name), None) for name in ("file", "old")]
    simulation.run_sim("heal")
    return all(results)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
