"""In a cut, Git commands other than pruning also take a refused path for a missing one, and exit with 0 or delete files.

Each case has its own repositories at vancouver, of which tokyo owns one path. Commits must work in the cut, and each command after the heal.
With --container, the mount cannot tell its callers apart. With --control, there is no cut.
With --wait, the mounts have --on-unreachable=wait, and the link heals while the commands run.
"""
import concurrent.futures

from git_common import POLICY_FLAGS, UNTRACEABLE_FLAGS, heal_later, run_git
from guards_common import *

FETCH, PUSH, CLEAN = ("-C", "../clone", "fetch", "--prune"), ("push", "--mirror", "../mirror"), ("clean", "-fd")
# Each case has the path that tokyo owns, whether packed-refs exists, and the command in the cut.
CASES = [(path, is_packed, command) for path in (".git/refs/heads/feature", ".git/refs/heads/feature/lighting")
         for is_packed in (True, False) for command in (FETCH, PUSH)]
CASES += [("nested/.git", True, CLEAN), (".gitignore", True, CLEAN), (".git/refs/tags", True, PUSH), (".git/refs/approved", True, PUSH)]


def commit_content(work_tree, content, check=True):
    write_file(f"{work_tree}/tool.py", content)
    run_git(work_tree, "add", "tool.py")
    return run_git(work_tree, "commit", "--message", "clean", check=check)


def create_repositories(directory, path, is_packed, command):
    main, nested = f"{directory}/main", f"{directory}/main/nested"
    for repository in main, nested:
        os.makedirs(repository)
        run_git(repository, "init", "--template=", "--initial-branch=main")
        commit_content(repository, b"old")
    os.mkdir(f"{main}/renders")
    for name, content in ("nested/uncommitted.py", b"saved"), (".gitignore", b"renders"), ("renders/frame.exr", b"saved"):
        write_file(f"{main}/{name}", content)
    run_git(main, "switch", "--create", "feature/lighting")
    if is_packed:
        run_git(main, "gc")
    commit_content(main, b"saved")
    run_git(main, "branch", "feature/layout")
    run_git(main, "update-ref", "refs/approved" if path == ".git/refs/approved" else "refs/tags/approved", "HEAD")
    run_git(main, "switch", "main")
    run_git(main, "add", ".gitignore")
    run_git(directory, "clone", "--template=", "--no-local", "main", "clone")
    run_git(directory, "clone", "--template=", "--no-local", "--mirror", "main", "mirror")


def run_in_cut(directory, path, _, command):
    result = run_git(f"{directory}/main", *command, check=False)
    print(f"{command} without {path} exited with {result.returncode}: {result.stderr!r}")
    result = commit_content(f"{directory}/main", b"in the cut", check=False)
    return [(result.returncode == 0, f"exit status of a commit without {path}", (result.returncode, result.stderr), 0)]


def verify_repositories(directory, path, is_packed, command):
    results = []
    for name, revision in ("clone", "origin/feature/lighting"), ("mirror", "feature/lighting"), ("mirror", "feature/layout"), ("mirror", "approved"):
        result = run_git(f"{directory}/{name}", "show", f"{revision}:tool.py", check=False)
        results.append((result.stdout == "saved", f"{revision} in {name} without {path}, {is_packed=}", repr(result.stdout or result.stderr), "'saved'"))
    for name in "nested/uncommitted.py", "renders/frame.exr":
        outcome = get_errno_name(read_file, f"{directory}/main/{name}")
        results.append((outcome == "success", f"read of {name} after git clean", outcome, "success"))
    write_file(f"{directory}/main/untracked", b"")
    result = run_git(f"{directory}/main", *command, check=False)
    return [*results, (result.returncode == 0, f"exit status of {command} after the heal", (result.returncode, result.stderr), 0)]


def test_commands(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    host_root = root = simulation.get_mount_point("vancouver-1")
    if "--container" in sys.argv:
        root = simulation.start_mount("container", "vancouver", UNTRACEABLE_FLAGS, launcher=("unshare", "--fork", "--kill-child=TERM", "--pid"))

    def run_cases(function):
        with concurrent.futures.ThreadPoolExecutor(len(CASES)) as executor:
            for results in executor.map(lambda index: function(f"{root}/cases/{index}", *CASES[index]), range(len(CASES))):
                for result in results or ():
                    report_result(*result)

    run_cases(create_repositories)
    simulation.run_roamfs("hold", f"{host_root}/cases", "--at", "vancouver", check=True)
    for index, (path, *_) in enumerate(CASES):
        simulation.run_roamfs("move", f"{host_root}/cases/{index}/main/{path}", "--to", "tokyo", "--wait", check=True)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
        heal_later(simulation)
    run_cases(run_in_cut)
    simulation.run_sim("heal")
    time.sleep(5)
    run_cases(verify_repositories)


run_test(test_commands, "--sites", "2", *POLICY_FLAGS)
