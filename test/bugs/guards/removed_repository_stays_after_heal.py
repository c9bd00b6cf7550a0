"""If a cut interrupts `rm -rf` of a Git repository, its objects cannot be removed after the heal either.

The mount is in its own PID namespace. Without HEAD and config, neither `git gc` nor their removal can end the refusal. Control: there is no cut.
"""
from git_common import run_git
from guards_common import *


def test_removal(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    host_root = simulation.get_mount_point("vancouver-1")
    root = simulation.start_mount("container", "vancouver", ["--allow-untraceable-callers", "--on-unreachable=refuse"], launcher=("unshare", "--fork", "--kill-child=TERM", "--pid"))
    os.makedirs(main := f"{root}/own/main")
    run_git(main, "init", "--template=", "--initial-branch=main")
    run_git(main, "commit", "--allow-empty", "--message", "change")
    simulation.run_roamfs("hold", f"{host_root}/own", "--at", "vancouver", check=True)
    simulation.run_roamfs("move", f"{host_root}/own/main/.git/logs", "--to", "tokyo", "--wait", check=True)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(6)
    subprocess.run(["rm", "-rf", main])
    simulation.run_sim("heal")
    for attempt in range(2):
        time.sleep(6)
        run_git(root, "--git-dir", f"{main}/.git", "gc", check=False)
        result = subprocess.run(["rm", "-rf", main], capture_output=True, text=True)
        report_result(result.returncode == 0, f"status of removal {attempt} after the heal", (result.returncode, result.stderr[-90:]), 0)


run_test(test_removal, "--sites", "2")
