#!/usr/bin/env python3
"""A directory's rename succeeds in a cut, and takes from a reachable site the path to its own files.

vancouver owns show/ and show/sequence/, and is cut off. tokyo owns show/sequence/shot/ and show/incoming/, and london owns
show/incoming/plates/comp/. tokyo renames plates/ into shot/. london would need a pin on sequence/, which it cannot get. The rename
returns success all the same, and london then reaches its file by neither path until the heal.
With --file, tokyo renames only the file. With --control, the cut begins after the rename.
"""
import errno, os, sys, time
from pathlib import Path
from history_common import report_result, run_reproduction


def get_outcome(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


def check_promise(simulation, is_control):
    vancouver, tokyo, london = (Path(simulation.get_mount_point(f"{site}-1"), "show") for site in simulation.sites)
    (vancouver / "sequence/shot").mkdir(parents=True), (vancouver / "incoming/plates/comp").mkdir(parents=True)
    (vancouver / "incoming/plates/comp/file").write_text("saved")
    renamed_path = "plates/comp/file" if "--file" in sys.argv else "plates"
    (vancouver / "sequence/shot" / renamed_path).parent.mkdir(parents=True, exist_ok=True)
    for name, site in ((".", "vancouver"), ("sequence/shot", "tokyo"), ("incoming", "tokyo"), ("incoming/plates/comp", "london")):
        simulation.run_roamfs("hold", vancouver / name, "--at", site).check_returncode()
    time.sleep(12)  # vancouver drops its unused pins.
    if not is_control:
        simulation.run_sim("partition", "vancouver", "tokyo,london")
        time.sleep(5)
    assert (london / "incoming/plates/comp/file").read_text() == "saved"
    error = get_outcome(os.rename, tokyo / "incoming" / renamed_path, tokyo / "sequence/shot" / renamed_path)
    print("error of the rename:", error)
    simulation.run_sim("partition", "vancouver", "tokyo,london")
    time.sleep(8)
    outcomes = [get_outcome((london / parent / "plates/comp/file").read_text) for parent in ("incoming", "sequence/shot")]
    print("london's reads by the old and the new path:", outcomes)
    simulation.run_sim("heal")
    return report_result("london reads its own file by a path", "saved" in outcomes, True)


run_reproduction(check_promise, mounts_per_site=1)
