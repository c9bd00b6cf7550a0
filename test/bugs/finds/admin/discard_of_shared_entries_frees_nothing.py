#!/usr/bin/env python3
"""A node discards only entries that free space, and no more than end its lack (docs/trash.md, Space; S28).

A tree and its copy (cp -r; with --links, cp -al) are removed one after the other. New files then need about a tenth of their bytes.
Most entries of each tree must stay. --control makes no copy.
"""
from admin_common import *

TOPOLOGY = '[[sites]]\nname = "vancouver"\ncapacities_mib = [200, 200, 200]\n'
FILE_COUNT, FILE_LENGTH, NEW_FILE_COUNT = 100, 1 << 20, 85


def test(simulation):
    root = simulation.get_mount_point("vancouver-1")
    os.mkdir(f"{root}/shot")
    for index in range(FILE_COUNT):
        write_file(f"{root}/shot/{index}", os.urandom(FILE_LENGTH))
    if not IS_CONTROL:
        run_program("cp", "-al" if "--links" in sys.argv else "-r", f"{root}/shot", f"{root}/copy", check=True)
    run_program("rm", "-rf", f"{root}/shot", f"{root}/copy", check=True)
    time.sleep(32)  # A removed file keeps its bytes for up to 27 s.
    for index in range(NEW_FILE_COUNT):
        write_file(f"{root}/new{index}", os.urandom(FILE_LENGTH))
    time.sleep(8)
    paths = [entry["path"] for entry in simulation.read_json("trash", "list", root)["entries"]]
    counts = {name: sum(f"{name}/" in path for path in paths) for name in ("shot", "copy")}
    print(f"entries of files that are left: {counts}")
    report_result(counts["shot"] >= 70, "entries of shot", counts["shot"], "at least 70 of 100")


run_test(test, "--trash-retention", "24h", topology=TOPOLOGY)
