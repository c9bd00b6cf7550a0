#!/usr/bin/env python3
"""`seal` no longer gives up after 5 minutes, so it blocks the changes of its source without a limit (S8). It takes 6 minutes.

tokyo seals 9,000 small files of vancouver over a link of 20 Mbit/s, which needs about 450 s.
A save in the source, at its owner, must return when the timeout of docs/sealing.md has expired.
--control leaves the link at 1,000 Mbit/s.
"""
import concurrent.futures
import os
import time

from sealing_common import IS_CONTROL, get_outcome, report_result, require_roamfs, run_script, start_roamfs, write_file

DIRECTORY_COUNT, FILES_PER_DIRECTORY, FILE_BYTES = 10, 900, 60000
SEAL_TIMEOUT_S, MARGIN_S = 300, 40


def check_timeout(simulation):
    vancouver, tokyo = simulation.get_mount_path("vancouver"), simulation.get_mount_path("tokyo")
    for directory_index in range(DIRECTORY_COUNT):
        os.makedirs(f"{vancouver}/shot/{directory_index}")
        for file_index in range(FILES_PER_DIRECTORY):
            write_file(f"{vancouver}/shot/{directory_index}/{file_index}", os.urandom(FILE_BYTES))
    write_file(f"{vancouver}/shot/scene.usd", b"before")
    require_roamfs("hold", f"{vancouver}/shot", "--at", "vancouver")
    if not IS_CONTROL:
        simulation.run_command("link", "vancouver", "tokyo", "--mbit", "20")
    start_time = time.monotonic()
    seal = start_roamfs("seal", f"{tokyo}/shot", timeout=900)
    time.sleep(5)
    save = concurrent.futures.ThreadPoolExecutor(1).submit(get_outcome, write_file, f"{vancouver}/shot/scene.usd", b"after")
    concurrent.futures.wait([save], SEAL_TIMEOUT_S + MARGIN_S)
    report_result(f"save in the source, {time.monotonic() - start_time:.0f} s after the start of the seal", save.result() if save.done() else "pending", "success")
    simulation.run_command("link", "vancouver", "tokyo", "--mbit", "1000")
    concurrent.futures.wait([save, seal], 120)


run_script(check_timeout, "--sites", "2", "--shards", "4")
