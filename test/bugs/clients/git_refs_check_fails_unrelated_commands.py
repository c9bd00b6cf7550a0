"""In a cut, Git commands that need no unreachable ref fail with "couldn't read packed-refs".

A work tree's own directory named `refs` counts as Git's (--work-tree), and the listing of refs/replace counts for commands outside listsOnlyReplaceRefs.
--search checks the converse: `git reset --hard :/text` lists all refs but is exempt, and selects another commit. --control leaves the cut out.
"""
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command

IS_SEARCH = "--search" in sys.argv
PATH_PIN_TIMEOUT_SECONDS = 30
SET_UP = """set -e; git init -q --template= -b main; echo 1 >tool.py; git add .; git commit -qm 'fix old'; sleep 1
git switch -q --detach; git commit -q --allow-empty -m 'fix new'; git tag v1; git switch -q main
mkdir -p refs/plates docs/plates; touch refs/plates/frame docs/plates/frame"""
# Each case has the path that tokyo owns, and the command.
CASES = [("docs/plates", "git status -sb"), ("refs/plates", "git status -sb"), ("refs/plates", "echo 2 >>tool.py; git commit -am change")]
CASES += [(".git/refs/tags", f"git {command}") for command in (
    "branch", "branch new", "worktree add ../linked", "format-patch -1", "archive -o ../archive.tar HEAD", "merge-base main HEAD", "reflog")]
if "--work-tree" in sys.argv:  # The open of the directory succeeds under its path pin, and the listing is refused.
    CASES, PATH_PIN_TIMEOUT_SECONDS = [(path, command) for path in ("docs/plates", "refs/plates", "refs") for command in (
        "git status", "git status -sb", "echo 2 >>tool.py; git commit -am change", "echo 2 >>tool.py; git commit -m change tool.py; git status -sb")], 0
elif "--stash" in sys.argv:  # A merge runs `git stash create`, and `:/` also begins a pathspec.
    CASES, PATH_PIN_TIMEOUT_SECONDS = [(".git/refs/stash", f"echo 2 >>tool.py; git {command}") for command in (
        "merge --no-ff -m merge v1", "commit -m change :/tool.py", "status -s :/tool.py")], 0
    SET_UP += "; echo 3 >>tool.py; git stash"
elif IS_SEARCH:
    CASES = [(".git/refs/tags", "git reset --hard :/fix")]


def check_commands(simulation):
    os.environ.update({f"GIT_{role}_{field}": "artist" for role in ("AUTHOR", "COMMITTER") for field in ("NAME", "EMAIL")})
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    template, root = simulation.work_directory / "template", simulation.get_mount_path("vancouver") / "cases"
    template.mkdir()
    run_command("sh", "-c", SET_UP, cwd=template)
    work_trees = {case: root / str(index) / "main" for index, case in enumerate(CASES)}
    with ThreadPoolExecutor(len(CASES)) as executor:
        list(executor.map(lambda case: shutil.copytree(template, work_trees[case]), CASES))
        run_command(PROGRAM, "hold", root, "--at", "vancouver")
        list(executor.map(lambda case: run_command(PROGRAM, "move", work_trees[case] / case[0], "--to", "tokyo", "--wait"), CASES))
        time.sleep(PATH_PIN_TIMEOUT_SECONDS)
        if not IS_CONTROL:
            simulation.run_sim("partition", "vancouver", "tokyo")
            time.sleep(8)
        results = executor.map(lambda case: subprocess.run(case[1], shell=True, cwd=work_trees[case], capture_output=True, text=True), CASES)
        for (path, command), result in zip(CASES, results):
            is_passed = "fix old" not in result.stdout if IS_SEARCH else result.returncode == 0
            report_check(is_passed, f"`{command}` without {path}", (result.returncode, (result.stdout + result.stderr)[-70:]), "'fix new' or an error" if IS_SEARCH else 0)


run_check(check_commands)
