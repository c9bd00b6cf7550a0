#!/usr/bin/env python3
"""After one refused write, a descriptor's writes at the following offsets give EHOSTUNREACH for good, long after the heal (G18).

A recorder stores frame N at offset N * FRAME_LENGTH, and skips a frame whose write fails. One write is refused in a cut.
The mount takes each later one for the next part of that call, and repeats its error without trying it.
With --control, the recorder also skips the first frame after the heal, so that the next offset does not continue the refused one.
"""
import errno, os, time
from history_common import report_result, run_reproduction

FRAME_LENGTH = 4096


def get_write_error(descriptor, frame):
    try:
        os.pwrite(descriptor, b"x" * FRAME_LENGTH, frame * FRAME_LENGTH)
    except OSError as error:
        return errno.errorcode[error.errno]


def check_promise(simulation, is_control):
    owner, remote = (f"{simulation.get_mount_point(mount)}/shot" for mount in ("vancouver-1", "tokyo-1"))
    os.mkdir(owner)
    simulation.run_roamfs("hold", owner, "--at", "vancouver").check_returncode()
    with open(f"{remote}/frames", "wb") as file:
        file.write(b"x" * FRAME_LENGTH)
    time.sleep(1)
    descriptor = os.open(f"{remote}/frames", os.O_WRONLY)
    try:
        simulation.run_sim("partition", "vancouver", "tokyo")
        assert get_write_error(descriptor, 1) == "EHOSTUNREACH"
        simulation.run_sim("heal")
        time.sleep(10)
        with open(f"{remote}/other", "wb") as other:  # The owner is reachable.
            other.write(b"x")
        errors = []
        for frame in range(2 + is_control, 12):
            errors.append(get_write_error(descriptor, frame))
            time.sleep(0.5)
        return report_result("errors of the writes 10 to 15 s after the heal", [error for error in errors if error], [])
    finally:
        os.close(descriptor)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
