#!/usr/bin/env python3
"""A cut during tokyo's hard links to files of vancouver makes vancouver refuse those files. With --control, the links end before the cut."""
import errno, mmap, os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from history_common import report_result, run_reproduction

FILE_COUNT, ROUND_TRIP_SECONDS = 24, 0.3


def use_file(path):
    try:
        with open(path, "r+b", buffering=0) as file:
            file.write(b"S"), os.fsync(file.fileno())
            with mmap.mmap(file.fileno(), 0) as mapping:
                return os.fstat(file.fileno()).st_nlink if mapping[:] == b"Saved" else "wrong content"
    except OSError as error:
        return errno.errorcode[error.errno]


def check_promise(simulation, is_control):
    owner, linker = (Path(simulation.get_mount_point(f"{site}-1")) for site in simulation.sites)
    (owner / "shot").mkdir(), (linker / "links").mkdir()
    for index in range(FILE_COUNT):
        (owner / f"shot/{index}").write_text("saved"), (linker / f"links/{index}").mkdir()
    for name, site in (("shot", "vancouver"), ("links", "tokyo")):
        simulation.run_roamfs("hold", owner / name, "--at", site).check_returncode()
    [(linker / f"shot/{index}").stat() for index in range(FILE_COUNT)]

    def link_file(index):
        time.sleep(index * 10 * ROUND_TRIP_SECONDS / FILE_COUNT)
        try:
            os.link(linker / f"shot/{index}", linker / f"links/{index}/file")
            return True
        except OSError:
            return False

    with ThreadPoolExecutor(FILE_COUNT) as pool:
        links = [pool.submit(link_file, index) for index in range(FILE_COUNT)]
        time.sleep(8 if is_control else 10 * ROUND_TRIP_SECONDS)
        simulation.run_sim("partition", "vancouver", "tokyo")
        outcomes = list(pool.map(use_file, [owner / f"shot/{index}" for index in range(FILE_COUNT)]))
    print("links that succeeded:", sum(link.result() for link in links), "link counts in the cut:", outcomes)
    simulation.run_sim("heal")
    time.sleep(5)
    link_counts = [1 + (linker / f"links/{index}/file").exists() for index in range(FILE_COUNT)]
    return all([
        report_result("errors of the owner's calls", [outcome for outcome in outcomes if isinstance(outcome, str)], []),
        report_result("successful links that the owner missed", sum(link.result() and outcome == 1 for link, outcome in zip(links, outcomes)), 0),
        report_result("link counts after the heal", [(owner / f"shot/{index}").stat().st_nlink for index in range(FILE_COUNT)], link_counts),
    ])


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, rtt_ms=int(ROUND_TRIP_SECONDS * 1000))
