"""G17, "Commits work" (docs/guarantees.md): in a cut, the check of bug 750 fails a commit that needs no unreachable ref.

Each case has a repository at vancouver, of which tokyo owns one path. With --control, there is no cut.
"""
from git_common import run_git
from guards_common import *

# Each case has the work tree, the path that tokyo owns, and whether vancouver lists the refs after that path's move.
CASES = [("stash", "refs/stash", False), ("refs/tools", "refs/remotes", False), ("listed", "refs/tags", True), ("fetched", "refs/remotes", True)]


def test_commits(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    root = simulation.get_mount_point("vancouver-1") + "/show"
    for name, *_ in CASES:
        os.makedirs(work_tree := f"{root}/{name}")
        write_file(f"{work_tree}/tool.py", b"old")
        for command in "init --template= --initial-branch=main", "add tool.py", "commit --message first", "gc", "tag approved", "update-ref refs/remotes/origin/main HEAD":
            run_git(work_tree, *command.split())
        write_file(f"{work_tree}/tool.py", b"stashed")
        run_git(work_tree, "stash")
    simulation.run_roamfs("hold", root, "--at", "vancouver", check=True)
    for name, path, is_listed in CASES:
        simulation.run_roamfs("move", f"{root}/{name}/.git/{path}", "--to", "tokyo", "--wait", check=True)
        if is_listed:
            run_git(f"{root}/{name}", "for-each-ref")
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
    for name, path, _ in CASES:
        write_file(f"{root}/{name}/tool.py", b"in the cut")
        for command in "status", "commit --all --message second":
            result = run_git(f"{root}/{name}", *command.split(), check=False)
            report_result(result.returncode == 0, f"git {command} in {name} without {path}", (result.returncode, result.stderr), 0)
    simulation.run_sim("heal")
    time.sleep(5)
    print("commit counts:", {name: run_git(f"{root}/{name}", "rev-list", "--count", "HEAD").stdout.strip() for name, *_ in CASES})


run_test(test_commits, "--sites", "2")
