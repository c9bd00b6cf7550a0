#!/usr/bin/env python3
"""X2: over 64 small writes in 4 MiB make the mount store the holes between them as zeros. There is no fault.

One byte at every 60,000 of 128 MiB then takes 128 MiB on each node, and SEEK_HOLE finds no hole between them. --control has a stride of 70,000.
"""
from history_common import *


def check_holes(simulation, is_control):
    path = Path(simulation.get_mount_point("vancouver-1"), "sparse")
    def get_stored_mib():
        return int(subprocess.run(["du", "-sm", simulation.directory / "sim/data/vancouver-1"], capture_output=True, text=True).stdout.split()[0])
    initial_mib, offsets = get_stored_mib(), range(0, 128 * MIB, 70000 if is_control else 60000)
    with open(path, "wb") as file:
        for offset in offsets:
            os.pwrite(file.fileno(), b"x", offset)
    time.sleep(2)
    growth_mib = get_stored_mib() - initial_mib
    with open(path, "rb") as file:
        return all([report_result("offset of the first hole", os.lseek(file.fileno(), 0, os.SEEK_HOLE), PAGE_SIZE),
                    report_result(f"the {growth_mib} MiB that a node uses for {len(offsets)} bytes are below 32 MiB", growth_mib < 32, True)])


run_reproduction(check_holes, node_counts=(3,), mounts_per_site=1, shard_count=2)
