#!/usr/bin/env python3
"""A node panics when it answers a read whose site was removed while the read waited (R8, G15).

vancouver saves a file of tokyo over a slow link. A `stat` of london waits at tokyo for that save. london is then lost and
removed. No other site has a fault. --control destroys london in the same way, and removes it after the save.
"""
import concurrent.futures
import os
import re
import subprocess
import time
from pathlib import Path

from sealing_common import (IS_CONTROL, SetupError, command_executor, compare_file, get_outcome, report_result, require_roamfs, run_roamfs,
                            run_script, write_file)

FILE_BYTES = 40 << 20


def remove_london(simulation):
    deadline = time.monotonic() + 30
    while (result := run_roamfs("site", "remove", "london", "--accept-loss", *simulation.admin_flags)).returncode != 0:
        if time.monotonic() > deadline:
            raise SetupError(f"site remove london: {result.stderr}")
        time.sleep(0.5)


def check_nodes(simulation):
    vancouver, tokyo, london = (simulation.get_mount_path(site) for site in ("vancouver", "tokyo", "london"))
    os.mkdir(f"{tokyo}/shot")
    write_file(f"{tokyo}/shot/cache.abc", b"old")
    require_roamfs("hold", f"{tokyo}/shot", "--at", "tokyo")
    simulation.run_command("link", "vancouver", "tokyo", "--mbit", "20")
    content = os.urandom(FILE_BYTES)
    save = concurrent.futures.ThreadPoolExecutor(1).submit(get_outcome, write_file, f"{vancouver}/shot/cache.abc", content, "r+b")
    time.sleep(3)
    command_executor.submit(subprocess.run, ["stat", f"{london}/shot/cache.abc"], capture_output=True, timeout=90)
    time.sleep(2)
    simulation.run_command("site", "destroy", "london")
    if IS_CONTROL:
        save.result(90)
    remove_london(simulation)
    if save.done() != IS_CONTROL:
        raise SetupError("the save has ended before the removal")
    report_result("the save", save.result(90), "success")
    time.sleep(2)
    panics = {path.stem: match[1] for path in Path(simulation.directory, "logs").iterdir()
              if (match := re.search(r"^panic: .*?/shard\.(\S+?)\(0x", path.read_text(errors="replace"), re.MULTILINE | re.DOTALL))}
    report_result("nodes with a panic", panics, {})
    report_result("content at tokyo", compare_file(f"{tokyo}/shot/cache.abc", content), "equal")


run_script(check_nodes, "--sites", "3", "--shards", "4")
