#!/usr/bin/env python3
"""Reading one byte through a mapping of an O_RDWR descriptor moves the directory and its files to the reader's site (G29, W25).

Nothing is written. The page fault takes the write lease, which placement counts as a save. A cut then refuses the
site that wrote the files. With --control, the descriptor is O_RDONLY.
"""
import mmap, time
from pathlib import Path
from core_common import get_outcome
from history_common import PAGE_SIZE, report_result, run_reproduction


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "library") for mount in ("vancouver-1", "tokyo-1"))
    owner.mkdir()
    for index in range(5):
        (owner / f"asset-{index}").write_bytes(b"a" * PAGE_SIZE)
    time.sleep(20)
    with open(remote / "asset-0", "rb" if is_control else "r+b") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:1] == b"a"
    time.sleep(5)
    print(simulation.run_roamfs("where", owner / "asset-3").stdout)
    simulation.run_sim("partition", "vancouver", "tokyo"), time.sleep(4)
    outcome = get_outcome(lambda: len((owner / "asset-3").read_bytes()))
    simulation.run_sim("heal")
    return report_result("vancouver's read in a cut of its file that tokyo never opened", outcome, PAGE_SIZE)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
