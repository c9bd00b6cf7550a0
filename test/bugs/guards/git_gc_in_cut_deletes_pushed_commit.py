"""`git gc` in a cut exits with 0, and deletes the objects of a branch that was pushed before.

A new branch at tokyo moves the directory refs/heads/feature there by itself. Git takes the refused listing for an empty one.
The objects' times are set back by three weeks, because gc keeps those of the last two. With --control, there is no cut.
"""
import glob
import os
import time

from git_common import run_git
from guards_common import *

OBJECT_AGE_SECONDS = 21 * 86400


def push_commit(work_tree, repository, branch):
    write_file(f"{work_tree}/tool.py", branch.encode())
    run_git(work_tree, "add", ".")
    run_git(work_tree, "commit", "--message", branch)
    run_git(work_tree, "push", repository, f"HEAD:refs/heads/{branch}")


def test_gc(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "40ms")
    repository, remote_repository = (f"{simulation.get_mount_point(name)}/tools.git" for name in ("vancouver-1", "tokyo-1"))
    run_git(simulation.directory, "init", "--bare", "--template=", "--initial-branch=main", repository)
    run_git(repository, "config", "receive.unpackLimit", "1")  # Each push is stored as a pack, like one of 100 objects.
    run_git(simulation.directory, "init", work_tree := f"{simulation.directory}/work")
    push_commit(work_tree, repository, "main")
    push_commit(work_tree, repository, "feature/lighting")
    time.sleep(12)
    run_git(remote_repository, "branch", "feature/layout", "main")
    for path in glob.glob(f"{repository}/objects/pack/*"):
        os.utime(path, (time.time() - OBJECT_AGE_SECONDS,) * 2)
    time.sleep(5)
    print(simulation.run_roamfs("where", f"{repository}/refs/heads/feature").stdout)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
    result = run_git(repository, "gc", "--quiet", check=False)
    print(f"git gc exited with {result.returncode} and printed {result.stderr!r}")
    simulation.run_sim("heal")
    time.sleep(5)
    result = run_git(repository, "show", "feature/lighting:tool.py", check=False)
    report_result(result.stdout == "feature/lighting", "the pushed file after the heal", repr(result.stdout + result.stderr), repr("feature/lighting"))


run_test(test_gc, "--sites", "2")
