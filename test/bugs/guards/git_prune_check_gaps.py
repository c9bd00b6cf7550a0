"""In a cut, Git still prunes commits if `objects` is a symbolic link within the mount, and removes a work tree's files that sort before HEAD.

Control: there is no cut.
"""
import concurrent.futures

from git_common import run_git
from guards_common import *

GC = ("gc", "--quiet", "--prune=now")
COMMANDS = {"linked_objects": GC, "linked_objects_and_work_tree": GC,
            "bisect": ("worktree", "prune"), "from_work_tree": ("-C", "../linked", *GC), "cruft": (*GC, "--cruft"),
            "maintenance": ("-c", "gc.pruneExpire=now", "maintenance", "run", "--task=gc"), "shell_alias": ("-c", "alias.collect=!git prune; true", "collect")}
REMOTE_PATHS = {"bisect": "linked", "linked_objects_and_work_tree": "main/.git/worktrees"}


def test_pruning(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    root = simulation.get_mount_point("vancouver-1") + "/cases"
    for case in COMMANDS:
        os.makedirs(main := f"{root}/{case}/main")
        run_git(main, "init", "--template=")
        run_git(main, "config", "core.logAllRefUpdates", "false")
        if case.startswith("linked_objects"):
            os.rename(f"{main}/.git/objects", f"{root}/{case}/store")
            os.symlink("../../store", f"{main}/.git/objects")
        for branch in "main", "feature/lighting":
            run_git(main, "switch", "--create", branch)
            write_file(f"{main}/tool.py", branch.encode())
            run_git(main, "add", ".")
            run_git(main, "commit", "--message", "change")
        run_git(main, "switch", "main")
        run_git(main, "worktree", "add", "--detach", "../linked")
    run_git(f"{root}/bisect/linked", "bisect", "start")
    run_git(f"{root}/linked_objects_and_work_tree/linked", "commit", "--allow-empty", "--message", "change")
    simulation.run_roamfs("hold", root, "--at", "vancouver", check=True)
    for case in COMMANDS:
        simulation.run_roamfs("move", f"{root}/{case}/{REMOTE_PATHS.get(case, 'main/.git/refs/heads/feature')}", "--to", "tokyo", "--wait", check=True)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
    with concurrent.futures.ThreadPoolExecutor(len(COMMANDS)) as executor:
        list(executor.map(lambda case: run_git(f"{root}/{case}/main", *COMMANDS[case], check=False), COMMANDS))
    simulation.run_sim("heal")
    time.sleep(5)
    for case in COMMANDS:
        result = run_git(f"{root}/{case}/linked", *(("bisect", "log") if case == "bisect" else ("show", "HEAD", "feature/lighting:tool.py")), check=False)
        report_result(result.returncode == 0, f"status of the read in case {case}", (result.returncode, result.stderr), 0)


run_test(test_pruning, "--sites", "2")
