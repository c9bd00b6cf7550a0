#!/usr/bin/env python3
"""A mount loses returned writes of a file that another mount has requested for only 0.7 s of its pause.

A mount with two unsaved files is paused for about 5.5 s. Another mount reads the first file at the start of the pause, and the
second one 0.7 s before its end. G24 permits the loss of the first file's writes only.

--control does not read the first file.
"""
import threading

from sealing_common import *


def check_pause(simulation):
    writer, reader = simulation.get_mount_path("vancouver", 1), simulation.get_mount_path("vancouver", 2)
    descriptors = {}
    for name in "first", "second":
        write_file(f"{writer}/{name}", b"old")
        descriptors[name] = os.open(f"{writer}/{name}", os.O_RDWR)
    for descriptor in descriptors.values():
        os.pwrite(descriptor, b"new", 0)
    threads = [threading.Thread(target=read_file, args=(f"{reader}/{name}",)) for name in descriptors]
    simulation.run_command("mount", "pause", "vancouver-1")
    if not IS_CONTROL:
        threads[0].start()
    time.sleep(4.8)
    threads[1].start()
    start_time = time.monotonic()
    time.sleep(0.7)
    simulation.run_command("mount", "resume", "vancouver-1")
    print(f"the mount resumed {time.monotonic() - start_time:.2f} s after the request for the second file")
    threads[1].join()
    report_result("fsync of the second file", get_outcome(os.fsync, descriptors["second"]), "success")
    report_result("content of the second file", read_file(f"{reader}/second"), b"new")
    for descriptor in descriptors.values():
        get_outcome(os.close, descriptor)


run_script(check_pause, "--sites", "2", "--shards", "4", "--mounts-per-site", "2")
