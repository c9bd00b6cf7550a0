#!/usr/bin/env python3
"""G24: a live mount loses the unsaved writes and the lock of a file that no other mount has requested.

While the writer's mount is paused for 6 s (with --cut: while its site is cut off), london lists the directory and calls stat on ANOTHER file,
as "ls -l *.exr" or a file dialog does. --control calls that stat without the listing.
With --idle-appender, london makes no call at all. It has only an idle descriptor with O_RDWR and O_APPEND (--control: without O_APPEND).
"""
import sys
from core_common import *
from history_common import *

USES_IDLE_APPENDER = "--idle-appender" in sys.argv


def check_unrequested_file(simulation, is_control):
    run_sim = start_fault_runner(simulation)
    vancouver, tokyo, london = (Path(simulation.get_mount_point(mount), "shot") for mount in simulation.mounts)
    def set_fault(is_active):
        if "--cut" in sys.argv:
            return [run_sim("link", "tokyo", site, "--down" if is_active else "--up") for site in ("vancouver", "london")]
        run_sim("mount", "pause" if is_active else "resume", "tokyo-1")
    vancouver.mkdir(), (vancouver / "render.log").touch(), (vancouver / "frame.exr").write_bytes(b"version 1")
    simulation.run_roamfs("hold", vancouver, "--at", "vancouver").check_returncode()
    (london / "frame.exr").stat()
    if USES_IDLE_APPENDER:
        idle_descriptor = os.open(london / "render.log", os.O_RDWR | (0 if is_control else os.O_APPEND))
    descriptor, expected = os.open(tokyo / "render.log", os.O_WRONLY | os.O_APPEND), b""
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    for index in range(300):
        expected += b"%d\n" % index
        os.write(descriptor, b"%d\n" % index), time.sleep(0.01)
    set_fault(True)
    for version in range(2, 8):
        if not USES_IDLE_APPENDER:
            (vancouver / "frame.exr").write_bytes(b"version %d" % version)
            if not is_control:
                os.listdir(london)
            (london / "frame.exr").stat()
        time.sleep(1)
    set_fault(False)
    time.sleep(4)
    results = [report_result("error of fsync", get_outcome(os.fsync, descriptor), None),
               report_result("error of the unlock", get_outcome(fcntl.flock, descriptor, fcntl.LOCK_UN), None),
               report_result("length of render.log", len((vancouver / "render.log").read_bytes()), len(expected))]
    get_outcome(os.close, descriptor)
    if USES_IDLE_APPENDER:
        os.close(idle_descriptor)
    return all(results)


run_reproduction(check_unrequested_file, mounts_per_site=1, shard_count=2)
