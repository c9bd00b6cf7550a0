#!/usr/bin/env python3
"""G6, G17: while an unlink of one name of a file is pending, its mount checks the other names against the old mode.

The file has three names, and is at vancouver. The unlink waits because its directory is at tokyo, which is cut off.
Meanwhile another mount at vancouver removes the second name, and calls chmod on the third. With --control, there is no pending unlink.
"""
import shutil
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from core_common import get_outcome, start_fault_runner
from history_common import *

CALLER_ID = 2002


def get_permissions(path):
    return {"access": os.access(path, os.R_OK), "open": get_outcome(lambda: os.close(os.open(path, os.O_RDONLY))), "execve": get_outcome(subprocess.call, [path])}


def check_promise(simulation, is_control):
    run_sim, results = start_fault_runner(simulation), []
    local, remote = (Path(simulation.get_mount_point(mount)) for mount in ("vancouver-1", "vancouver-2"))
    caller = ProcessPoolExecutor(1, initializer=lambda: (os.chdir(local), os.setgroups([]), os.setgid(CALLER_ID), os.setuid(CALLER_ID)))
    caller.submit(int).result()
    for case, old_mode, new_mode, expected in (("grant", 0o700, 0o755, {"access": True, "open": None, "execve": 0}),
                                               ("revoke", 0o755, 0o700, {"access": False, "open": "EACCES", "execve": "EACCES"})):
        for name in "abc":
            (remote / case / name).mkdir(parents=True)
        path = remote / case / "c/true"
        shutil.copyfile(shutil.which("true"), path), path.chmod(old_mode)
        for name in "ab":
            os.link(path, remote / case / name / "true")
        simulation.run_roamfs("hold", remote / case / "a", "--at", "tokyo").check_returncode()
        simulation.run_roamfs("hold", path, "--at", "vancouver").check_returncode()
        time.sleep(1)
        for _ in range(3):
            os.listdir(local / case / "a"), (local / case / "a/true").stat(), (local / case / "c/true").stat(), time.sleep(0.2)
        run_sim("link", "vancouver", "tokyo", "--down")
        with ThreadPoolExecutor(1) as executor:
            unlink = executor.submit(int) if is_control else executor.submit(os.unlink, local / case / "a/true")
            time.sleep(0.2)
            (remote / case / "b/true").unlink(), path.chmod(new_mode)
            results.append(report_result(f"permissions after chmod {new_mode:o}", caller.submit(get_permissions, f"{case}/c/true").result(), expected))
            print("the unlink is still pending:", not unlink.done())
        run_sim("link", "vancouver", "tokyo", "--up"), time.sleep(2)
    caller.shutdown()
    return all(results)


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=2, shard_count=2)
