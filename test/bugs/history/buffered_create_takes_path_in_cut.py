#!/usr/bin/env python3
"""A mount that was creating files in a remote directory when a cut began loses the path to its own site's files below it (G17, G20).

vancouver owns shows/, and tokyo owns shows/shot/. A process at tokyo-1 writes small files into shows/ until one is refused.
For the rest of the cut, tokyo-1 is refused shows/shot/scene, which tokyo-2 reads.
With --control, that process has finished before the cut.
"""
import errno, itertools, threading, time
from pathlib import Path
from history_common import report_result, run_reproduction


def read_file(path):
    try:
        return path.read_text()
    except OSError as error:
        return errno.errorcode[error.errno]


def check_promise(simulation, is_control):
    remote, writer, neighbour = (Path(simulation.get_mount_point(mount), "shows") for mount in ("vancouver-1", "tokyo-1", "tokyo-2"))
    (remote / "shot").mkdir(parents=True)
    (remote / "shot/scene").write_text("saved")
    simulation.run_roamfs("hold", remote, "--at", "vancouver").check_returncode()
    simulation.run_roamfs("hold", remote / "shot", "--at", "tokyo").check_returncode()
    is_stopped = threading.Event()

    def create_files():
        try:
            for index in itertools.takewhile(lambda _: not is_stopped.is_set(), itertools.count()):
                (writer / f"log-{index}").write_text("line")
        except OSError as error:
            print(f"log-{index}:", error.strerror)

    creator = threading.Thread(target=create_files)
    creator.start()
    time.sleep(3)
    if is_control:
        is_stopped.set(), creator.join()
    simulation.run_sim("partition", "vancouver", "tokyo")
    creator.join()
    results = []
    for _ in range(3):
        time.sleep(5)
        results += [report_result(f"read at {root.parent.name}", read_file(root / "shot/scene"), "saved") for root in (neighbour, writer)]
    simulation.run_sim("heal")
    return all(results)


run_reproduction(check_promise, node_counts=(3, 3), rtt_ms=150)
