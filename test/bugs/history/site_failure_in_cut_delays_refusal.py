#!/usr/bin/env python3
"""A call waits for a cut, and the nodes of its own site are killed meanwhile. Its refusal takes over 5 s. With --control, they keep running."""
import errno, os, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from history_common import report_result, run_reproduction


def time_call(function, *arguments):
    start = time.monotonic()
    try:
        function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno], round(time.monotonic() - start, 1)
    return "success", round(time.monotonic() - start, 1)


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(f"{site}-1"), "shot") for site in simulation.sites)
    (owner / "other").mkdir(parents=True), (owner / "file").touch(), (owner / "other/file").touch(), (owner / "frame").write_bytes(os.urandom(32 << 20))
    simulation.run_roamfs("hold", owner, "--at", "vancouver").check_returncode()
    (remote / "file").stat(), (remote / "other").stat()
    with open(remote / "frame", "rb") as frame, ThreadPoolExecutor(8) as pool:
        simulation.run_sim("partition", "vancouver", "tokyo")
        calls = {
            "chmod": pool.submit(time_call, os.chmod, remote / "file", 0o600), "mkdir": pool.submit(time_call, os.mkdir, remote / "other/new"),
            "read": pool.submit(time_call, os.pread, frame.fileno(), 4096, 30 << 20),
        }
        time.sleep(2.2)
        if not is_control:
            list(pool.map(lambda node: simulation.run_sim("node", "kill", node), simulation.nodes["tokyo"]))
        outcomes = {name: call.result() for name, call in calls.items()}
    print(outcomes)
    return report_result("calls without a refusal in 5 s", {name: each for name, each in outcomes.items() if each[0] != "EHOSTUNREACH" or each[1] > 5}, {})


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1)
