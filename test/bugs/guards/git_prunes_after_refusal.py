"""In a cut, Git prunes what only an unreachable ref, reflog or work tree refers to.

Each case has its own repository at vancouver, of which tokyo owns one path. Commits must work in the cut, and pruning after the heal.
With --container, the mount cannot tell its callers apart. With --control, there is no cut.
With --wait, the mounts have --on-unreachable=wait, and the link heals while the commands run.
"""
import concurrent.futures
import glob

from git_common import POLICY_FLAGS, UNTRACEABLE_FLAGS, heal_later, run_git
from guards_common import *

GC = ("gc", "--quiet", "--prune=now")
# Each case has the path that tokyo owns, the only name of a commit, and the command in the cut.
CASES = [
    ("main/.git/refs/heads/feature", "feature/lighting", GC),
    ("main/.git/refs/heads/feature", "feature/lighting", ("prune",)),
    ("main/.git/refs/heads/feature", "feature/lighting", ("repack", "-a", "-d")),
    ("main/.git/refs/heads/feature/lighting", "feature/lighting", GC),
    ("main/.git/logs/refs/stash", "stash@{1}", ("prune",)),
    ("main/.git/worktrees", "worktrees/linked/HEAD", GC),
    ("main/.git/worktrees/linked/gitdir", "worktrees/linked/HEAD", GC),
    ("linked", "worktrees/linked/HEAD", ("worktree", "prune")),
]


def commit_content(work_tree, content):
    write_file(f"{work_tree}/tool.py", content)
    run_git(work_tree, "add", ".")
    return run_git(work_tree, "commit", "--message", "change", check=False)


def create_repository(directory, _, revision, command):
    os.makedirs(main := f"{directory}/main")
    run_git(main, "init", "--template=", "--initial-branch=main")
    commit_content(main, b"base")
    if revision.startswith("stash"):
        for content in b"saved", b"later":
            write_file(f"{main}/tool.py", content)
            run_git(main, "stash")
        return
    is_branch = revision.startswith("feature")
    run_git(main, "worktree", "add", f"-b{revision}" if is_branch else "--detach", "../linked")
    commit_content(f"{directory}/linked", b"saved")
    if is_branch:
        run_git(main, "worktree", "remove", "../linked")
        shutil.rmtree(f"{main}/.git/logs")
    if command[0] == "repack":
        run_git(main, *command)


def prune_in_cut(directory, path, _, command):
    run_git(f"{directory}/main", *command, check=False)
    result = commit_content(f"{directory}/main", b"in the cut")
    report_result(result.returncode == 0, f"exit status of a commit without {path}", (result.returncode, result.stderr), 0)


def verify_repository(directory, path, revision, command):
    main, description = f"{directory}/main", f"after {command[0]} without {path}"
    result = run_git(main, "show", f"{revision}:tool.py", check=False)
    report_result(result.stdout == "saved", f"the committed file {description}", repr(result.stdout + result.stderr), "'saved'")
    write_file(f"{main}/garbage", b"garbage")
    garbage = run_git(main, "hash-object", "-w", "garbage").stdout.strip()
    statuses = [run_git(main, *arguments, check=False).returncode for arguments in (GC, ("fsck",), ("cat-file", "-e", garbage))]
    actual = statuses, len(glob.glob(f"{main}/.git/objects/pack/*.pack"))
    report_result(actual == ([0, 0, 1], 1), f"statuses of gc, fsck and a read of garbage, and the pack count, {description}", actual, ([0, 0, 1], 1))


def test_pruning(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    host_root = root = simulation.get_mount_point("vancouver-1")
    if "--container" in sys.argv:
        root = simulation.start_mount("container", "vancouver", UNTRACEABLE_FLAGS, launcher=("unshare", "--fork", "--kill-child=TERM", "--pid"))

    def run_cases(function):
        with concurrent.futures.ThreadPoolExecutor(len(CASES)) as executor:
            list(executor.map(lambda index: function(f"{root}/cases/{index}", *CASES[index]), range(len(CASES))))

    run_cases(create_repository)
    simulation.run_roamfs("hold", f"{host_root}/cases", "--at", "vancouver", check=True)
    for index, (path, *_) in enumerate(CASES):
        simulation.run_roamfs("move", f"{host_root}/cases/{index}/{path}", "--to", "tokyo", "--wait", check=True)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
        heal_later(simulation)
    run_cases(prune_in_cut)
    simulation.run_sim("heal")
    time.sleep(5)
    run_cases(verify_repository)


run_test(test_pruning, "--sites", "2", *POLICY_FLAGS)
