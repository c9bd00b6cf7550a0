#!/usr/bin/env python3
"""Missing names whose replay has waited on a saturated machine are looked up when the load ends, and umount then fails with EBUSY.

A program reads one layer of a scene with a stored working set, and exits. 10 s later, the load ends, and the directory is unmounted.
The load is that of ROAMFS_SIM_LOAD_FILE, because a shared host cannot be made idle. With --control, the machine is idle throughout.
"""
import os
import time

import clients_common as common

LAYER_COUNT, DIRECTORY_COUNT, MISSING_COUNT = 40, 20, 1000


def check_unmount(simulation):
    load_path = simulation.work_directory / "loadavg"

    def set_runnable_count(count):
        load_path.with_suffix(".new").write_text(f"0.00 0.00 0.00 {count}/1 1\n")
        load_path.with_suffix(".new").rename(load_path)

    set_runnable_count(0)
    os.environ.update(ROAMFS_SIM_LOAD_FILE=str(load_path), GOMAXPROCS="8")
    shot = simulation.get_mount_path("vancouver-1") / "shot"
    for index in range(DIRECTORY_COUNT):
        (shot / f"textures{index}").mkdir(parents=True)
    for index in range(LAYER_COUNT):
        (shot / f"layer{index}").write_text("x")
    recorder = simulation.start_mount("vancouver-1", "recorder")
    for index in range(LAYER_COUNT):
        (recorder.path / f"shot/layer{index}").read_text()
    for index in range(DIRECTORY_COUNT):
        for number in range(MISSING_COUNT):
            os.path.exists(recorder.path / f"shot/textures{index}/tile.{number:04}.tx")
    time.sleep(6)  # A recording is stored after a pause of 3 s.
    errors = []
    for attempt in range(3):
        set_runnable_count(0 if common.IS_CONTROL else 9999)
        mount = simulation.start_mount("vancouver-1", f"mount{attempt}")
        common.run_command("cat", mount.path / "shot/layer0")
        time.sleep(10)
        set_runnable_count(0)
        time.sleep(0.05)
        errors.append(common.run_command("umount", mount.path, must_succeed=False).stderr.split(": ")[-1].strip())
    common.check_equal("errors of umount 10 s after the last use of the mount", errors, [""] * 3)


common.run_check(check_unmount, sites=("vancouver",), timeout_seconds=115)
