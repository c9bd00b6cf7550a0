"""After one unrelated refusal, `git fetch --depth` exits with 0 and leaves a corrupt clone, also after the heal: it ignores the failed rename to `shallow`.

The mount is in its own PID namespace, and its site owns all repositories. Control: no call is refused in the cut.
With --search-path, the mount is a normal one, and Git runs in the cut with an unreachable directory in LD_LIBRARY_PATH.
"""
from git_common import run_git
from guards_common import *

USES_SEARCH_PATH = "--search-path" in sys.argv
COMMANDS = [("clone", "fetch", "--depth=1"), ("clone", "log", "origin/main"), ("clone", "fsck"), ("clone", "gc"), ("origin", "worktree", "remove", "../linked")]


def test_fetch(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    host_root = root = simulation.get_mount_point("vancouver-1")
    if not USES_SEARCH_PATH:
        root = simulation.start_mount("container", "vancouver", ["--allow-untraceable-callers", "--on-unreachable=refuse"], launcher=("unshare", "--fork", "--kill-child=TERM", "--pid"))
    os.makedirs(origin := f"{root}/own/origin")
    os.mkdir(f"{root}/remote")
    run_git(origin, "init", "--template=", "--initial-branch=main")
    for index in range(5):
        run_git(origin, "commit", "--allow-empty", "--message", str(index))
        if index == 1:
            run_git(origin, "clone", "--template=", "--depth=1", f"file://{origin}", "../clone")
    run_git(origin, "worktree", "add", "--detach", "../linked")
    simulation.run_roamfs("hold", f"{host_root}/own", "--at", "vancouver", check=True)
    simulation.run_roamfs("move", f"{host_root}/remote", "--to", "tokyo", "--wait", check=True)
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(6)
    if not USES_SEARCH_PATH:
        if not IS_CONTROL:
            subprocess.run(["ls", f"{root}/remote"])
        simulation.run_sim("heal")
        time.sleep(10)
    elif not IS_CONTROL:
        os.environ["LD_LIBRARY_PATH"] = f"{root}/remote"
    for name, *arguments in COMMANDS:
        result = run_git(f"{root}/own/{name}", *arguments, check=False)
        report_result(result.returncode == 0, f"exit status of {arguments}", (result.returncode, result.stdout[-200:] + result.stderr), 0)
    os.environ.pop("LD_LIBRARY_PATH", None)


run_test(test_fetch, "--sites", "2")
