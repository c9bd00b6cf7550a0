"""B2, X23: in a cut, Git still destroys saved data because it takes a refused path for a missing one.

Each case has its own repositories at vancouver, of which tokyo owns one file. Arguments select cases. With --control, there is no cut.
"""
import concurrent.futures

from git_common import run_git
from guards_common import *

# Each case has the path that tokyo owns, and the working directory and arguments of the command in the cut.
CASES = {
    "clean-rmdir": ("nested/.git/HEAD", ".", ("clean", "-fd")),
    "clean-external-repository": (".gitignore", ".", ("clean", "-fd")),
    "reset-outer-repository": ("nested/.git/HEAD", "nested", ("reset", "--hard")),
    "reset-unborn-branch": (".git/refs/heads/main", ".", ("reset", "--hard")),
    "stash-reflog": (".git/logs/refs/stash", ".", ("stash",)),
}


def create_repositories(simulation, name, main):
    for repository in main, f"{main}/nested":
        os.makedirs(repository)
        is_external = name == "clean-external-repository" and repository == main
        run_git(repository, "init", "--template=", "--initial-branch=main", *[f"--separate-git-dir={simulation.directory}/external.git"] * is_external)
        write_file(f"{repository}/tool.py", b"committed")
        run_git(repository, "add", "tool.py")
        run_git(repository, "commit", "--message", "first")
    run_git(f"{main}/nested", "gc")
    os.mkdir(f"{main}/renders")
    for path, content in ("nested/uncommitted.py", b"saved"), (".gitignore", b"renders"), ("renders/frame.exr", b"saved"):
        write_file(f"{main}/{path}", content)
    run_git(main, "add", ".gitignore")
    run_git(main, "commit", "--message", "second")
    write_file(f"{main}/tool.py", b"stashed")
    run_git(main, "stash", "--message", "earlier work")
    write_file(f"{main}/tool.py", b"saved")


def run_command(_, name, main):
    _, directory, command = CASES[name]
    result = run_git(f"{main}/{directory}", *command, check=False)
    print(f"{name}: {command} exited with {result.returncode}: {result.stdout[:200]!r} {result.stderr[:200]!r}", flush=True)


def verify_repositories(simulation, name, main):
    if name == "clean-rmdir":
        directory = run_git(f"{main}/nested", "rev-parse", "--git-dir").stdout.strip()
        report_result(directory == ".git", f"{name}: repository of nested after the heal", directory, ".git")
        run_command(simulation, name, main)  # The user repeats the failed command.
    expected_tool = b"committed" if name in ("reset-unborn-branch", "stash-reflog") else b"saved"
    for path in "nested/uncommitted.py", "renders/frame.exr", "tool.py":
        content = read_file(f"{main}/{path}") if os.path.exists(f"{main}/{path}") else "ENOENT"
        expected = {b"saved", expected_tool}
        report_result(content in expected, f"{name}: content of {path}", content, expected)
    stashes = run_git(main, "stash", "list").stdout
    report_result("earlier work" in stashes, f"{name}: git stash list", repr(stashes), "'earlier work'")


def test_commands(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    root = simulation.get_mount_point("vancouver-1") + "/cases"
    names = [name for name in CASES if name in sys.argv] or list(CASES)

    def run_cases(function):
        with concurrent.futures.ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(lambda name: function(simulation, name, f"{root}/{name}"), names))

    run_cases(create_repositories)
    simulation.run_roamfs("hold", root, "--at", "vancouver", check=True)
    for name in names:
        simulation.run_roamfs("move", f"{root}/{name}/{CASES[name][0]}", "--to", "tokyo", "--wait", check=True)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(7)
    run_cases(run_command)
    simulation.run_sim("heal")
    time.sleep(5)
    run_cases(verify_repositories)


run_test(test_commands, "--sites", "2")
