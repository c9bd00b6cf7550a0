#!/usr/bin/env python3
"""link fails with ENOENT for an existing, open file after a link that met the move of that file (B6, G12, X3).

There is no fault. One process adds and removes a second name, while `roamfs move` hands the directory back and forth.
The reply to a LINK that meets the handoff has the link count from before it, so the unlink lowers the kernel's count to 0.
With --control, nothing moves.
"""
import itertools, os, threading, time
from history_common import report_result, run_reproduction

DURATION_SECONDS = 20


def check_promise(simulation, is_control):
    directory = f"{simulation.get_mount_point('vancouver-1')}/files"
    os.mkdir(directory)
    descriptor = os.open(f"{directory}/file", os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"content"), os.fsync(descriptor)
    is_stopped = threading.Event()

    def move_directory():
        for site in itertools.cycle(("vancouver",) if is_control else ("tokyo", "vancouver")):
            simulation.run_roamfs("move", f"{simulation.get_mount_point('tokyo-1')}/files", "--to", site, "--wait").check_returncode()
            if is_stopped.wait(0.05):
                return

    mover = threading.Thread(target=move_directory)
    mover.start()
    deadline, link_count, failure = time.monotonic() + DURATION_SECONDS, 0, None
    while failure is None and time.monotonic() < deadline:
        try:
            link_count += 1
            os.link(f"{directory}/file", f"{directory}/second")
            os.unlink(f"{directory}/second")
        except FileNotFoundError as error:
            failure = error.strerror
    is_stopped.set(), mover.join()
    print("listing:", os.listdir(directory), "st_nlink:", os.fstat(descriptor).st_nlink)
    os.close(descriptor)
    return report_result(f"error of link number {link_count}", failure, None)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
