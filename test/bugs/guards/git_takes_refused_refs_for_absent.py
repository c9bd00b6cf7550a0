"""In a cut, Git commands other than pruning also take a refused path for a missing one, and exit with 0 or delete files.

Control: there is no cut.
"""
from git_common import run_git
from guards_common import *


def commit_content(work_tree, content):
    write_file(f"{work_tree}/tool.py", content)
    run_git(work_tree, "add", "tool.py")
    run_git(work_tree, "commit", "--message", "change")


def test_commands(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    root = simulation.get_mount_point("vancouver-1") + "/cases"
    main, nested = f"{root}/main", f"{root}/main/nested"
    for repository in main, nested:
        os.makedirs(repository)
        run_git(repository, "init", "--template=", "--initial-branch=main")
        commit_content(repository, b"old")
    write_file(f"{nested}/uncommitted.py", b"saved")
    run_git(main, "switch", "--create", "feature/lighting")
    run_git(main, "gc")
    commit_content(main, b"saved")
    run_git(main, "branch", "feature/layout")
    run_git(main, "switch", "main")
    run_git(root, "clone", "--template=", "--no-local", "main", "clone")
    run_git(root, "clone", "--template=", "--no-local", "--mirror", "main", "mirror")
    simulation.run_roamfs("hold", root, "--at", "vancouver", check=True)
    for path in f"{main}/.git/refs/heads/feature", f"{nested}/.git":
        simulation.run_roamfs("move", path, "--to", "tokyo", "--wait", check=True)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
    for name, *arguments in ("clone", "fetch"), ("main", "push", "--mirror", "../mirror"), ("main", "clean", "-fd"):
        result = run_git(f"{root}/{name}", *arguments, check=False)
        print(arguments, "exited with", result.returncode, result.stdout, result.stderr)
    simulation.run_sim("heal")
    time.sleep(5)
    for name, revision in ("clone", "origin/feature/lighting"), ("mirror", "feature/lighting"), ("mirror", "feature/layout"):
        result = run_git(f"{root}/{name}", "show", f"{revision}:tool.py", check=False)
        report_result(result.stdout == "saved", f"{revision} in {name}", repr(result.stdout or result.stderr), "'saved'")
    outcome = get_errno_name(read_file, f"{nested}/uncommitted.py")
    report_result(outcome == "success", "read of the nested repository's file after git clean", outcome, "success")


run_test(test_commands, "--sites", "2")
