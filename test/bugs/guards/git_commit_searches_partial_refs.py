"""X23, B5: in a cut, `git commit --fixup=:/text` selects the wrong commit, and `git stash list` prints nothing. Both exit with 0.

Each case has a repository at vancouver, of which tokyo owns one path. With --control, there is no cut.
With --wait, the mounts have --on-unreachable=wait, and the link heals while the commands run.
"""
import concurrent.futures

from git_common import IS_WAITING, POLICY_FLAGS, heal_later, run_git
from guards_common import *

# Each case has the path that tokyo owns, the command, and the text that its output must contain after a success.
CASES = [("refs/remotes", "commit --allow-empty --fixup=:/^lighting", "lighting new"), ("refs/remotes", "commit --allow-empty -C :/^lighting", "lighting new"),
         ("refs/remotes", "show --no-patch :/^lighting", "lighting new"), ("refs/stash", "stash list", "stash@{0}"),
         ("refs/approved", "commit --allow-empty --fixup=:/^lighting", "lighting new"), ("refs/approved", "show --no-patch :/^lighting", "lighting new")]


def test_commands(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    root, template = simulation.get_mount_point("vancouver-1") + "/show", f"{simulation.directory}/template"
    os.mkdir(template)
    write_file(f"{template}/tool.py", b"old")
    for command in "init --template= --initial-branch=main", "add tool.py":
        run_git(template, *command.split())
    for message in "lighting old", "lighting new":
        run_git(template, "commit", "--allow-empty", "--message", message)
        time.sleep(1)
    newest_commit = run_git(template, "rev-parse", "HEAD").stdout.strip()
    for command in "gc", "reset HEAD~":
        run_git(template, *command.split())
    write_file(f"{template}/tool.py", b"stashed")
    run_git(template, "stash")
    for index in range(len(CASES)):
        shutil.copytree(template, f"{root}/{index}")
        run_git(f"{root}/{index}", "update-ref", "refs/approved" if CASES[index][0] == "refs/approved" else "refs/remotes/origin/main", newest_commit)
    simulation.run_roamfs("hold", root, "--at", "vancouver", check=True)
    for index, (path, *_) in enumerate(CASES):
        simulation.run_roamfs("move", f"{root}/{index}/.git/{path}", "--to", "tokyo", "--wait", check=True)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
        heal_later(simulation)
    with concurrent.futures.ThreadPoolExecutor(len(CASES)) as executor:
        results = list(executor.map(lambda index: run_git(f"{root}/{index}", *CASES[index][1].split(), check=False), range(len(CASES))))
    for (path, command, expected), result in zip(CASES, results):
        report_result(result.returncode != 0 and not IS_CONTROL and not IS_WAITING or expected in result.stdout, f"git {command} without {path}",
                      (result.returncode, result.stdout[:200], result.stderr), f"an error or {expected!r}")


run_test(test_commands, "--sites", "2", *POLICY_FLAGS)
