#!/usr/bin/env python3
"""A cut shortly after a returned mkdir or rename leaves a site without the path to its own saved files (G17, G20).

tokyo makes a directory below one that vancouver owns and saves a file in it, or renames its own file into such a
directory. All calls have returned, and tokyo owns the result. The cut that follows interrupts no call, but the path
is refused until the heal, because the call does not wait for its path pins. With --control, 3 s pass before the cut.
"""
import json, os, time
from pathlib import Path
from history_common import report_result, run_reproduction


def read_file(path):
    try:
        return Path(path).read_text()
    except OSError as error:
        return error.strerror


def check_promise(simulation, is_control):
    owner_root, root = simulation.get_mount_point("vancouver-1"), simulation.get_mount_point("tokyo-1")
    for name in ("mkdir", "rename"):
        os.makedirs(f"{owner_root}/{name}/show/sequence/shots")
    os.mkdir(f"{root}/work")
    Path(f"{root}/work/scene").write_text("saved")
    time.sleep(3)

    def save_in_new_directory():
        os.mkdir(f"{root}/mkdir/show/sequence/shots/s010")
        Path(f"{root}/mkdir/show/sequence/shots/s010/scene").write_text("saved")
        return f"{root}/mkdir/show/sequence/shots/s010/scene"

    def publish_by_rename():
        os.rename(f"{root}/work/scene", f"{root}/rename/show/sequence/shots/scene")
        return f"{root}/rename/show/sequence/shots/scene"

    results = []
    for change in (save_in_new_directory, publish_by_rename):
        path = change()
        time.sleep(3 if is_control else 0.3)  # The transaction's Resolve has arrived by then.
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(6)
        content = read_file(path)
        simulation.run_sim("heal")
        time.sleep(4)
        location = json.loads(simulation.run_roamfs("where", path, "--json").stdout)
        if (location["owner"], location["epoch"]) != ("tokyo", 1):
            raise RuntimeError(f"{path} has the location {location}, expected tokyo with epoch 1")
        results.append(report_result(f"{change.__name__}: tokyo's read of its own file in the cut", content, "saved"))
    return all(results)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, rtt_ms=150)
