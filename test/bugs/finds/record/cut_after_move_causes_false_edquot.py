"""A site must keep saving its own files in a cut (G17) while their tree uses 60% of its quota (O50, O52).

The cut begins just after `move --wait` has returned. --control waits 3 s between the two.
"""
import os, time
from record_common import get_error_name, report_result, run_reproduction, write_file

ATTEMPT_COUNT = 6


def try_save(path):
    try:
        write_file(path, b"frame")
        return "saved"
    except OSError as error:
        return get_error_name(error)


def check_promise(simulation, is_control):
    vancouver, tokyo = map(simulation.get_mount_point, simulation.mounts)
    for attempt in range(ATTEMPT_COUNT):
        show = f"/show{attempt}"
        os.makedirs(f"{vancouver}{show}/shot")
        for index in range(60):
            write_file(f"{vancouver}{show}/shot/{index}", b"x" * 10_000)
        simulation.require_roamfs("quota", "set", vancouver + show, "--bytes", "1000000")
        os.mkdir(f"{tokyo}{show}/other_shot")
        time.sleep(2 + attempt / 10)  # The attempts differ in their phase of the quota's polls.
        simulation.require_roamfs("move", f"{tokyo}{show}/shot", "--to", "tokyo", "--wait")
        time.sleep(3 if is_control else 0)
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
        result = try_save(f"{tokyo}{show}/shot/frame")
        if result == "EDQUOT":
            time.sleep(20)
            result = try_save(f"{tokyo}{show}/shot/frame")
        simulation.run_sim("heal")
        time.sleep(3)
        if not report_result(f"attempt {attempt}: save of 5 bytes in the cut", result, "saved"):
            print(simulation.require_roamfs("usage", tokyo + show))
            return False
    return True


run_reproduction(check_promise, mounts_per_site=1, rtt_ms=150)
