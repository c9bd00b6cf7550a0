"""In a cut, Git must not take an unreachable ref or nested repository for absent if it is process 1 of a container (bug 750).

The mounts run on the host with default options, so the caller is traceable. `unshare --pid --fork git` is what `docker run IMAGE git` does.
--control runs Git as process 2 of the same kind of PID namespace.
"""
import os
import time

from clients_common import IS_CONTROL, check_equal, get_outcome, run_check, run_command

ENVIRONMENT = {**os.environ, "GIT_CONFIG_GLOBAL": os.devnull, "GIT_CONFIG_NOSYSTEM": "1"}
LAUNCHER = ("unshare", "--pid", "--fork", "--kill-child", *(("sh", "-c", '"$@"; exit $?', "sh") if IS_CONTROL else ()))


def run_git(directory, *arguments, launcher=()):
    return run_command(*launcher, "git", "-c", "user.name=test", "-c", "user.email=test@example.com", *arguments,
                       cwd=directory, env=ENVIRONMENT, must_succeed=not launcher)


def create_repository(directory):
    directory.mkdir(parents=True)
    run_git(directory, "init", "--template=", "--initial-branch=main")
    (directory / "tool.py").write_text("committed")
    run_git(directory, "add", ".")
    run_git(directory, "commit", "--message", "first")


def check_git(simulation):
    own, mirror = simulation.get_mount_path("vancouver-1") / "own", simulation.work_directory / "mirror"
    for name in ("pushed", "cleaned", "cleaned/nested"):
        create_repository(own / name)
    (own / "cleaned/nested/notes.txt").write_text("saved work")
    run_git(own / "pushed", "branch", "feature/lighting")
    run_git(simulation.work_directory, "init", "--bare", mirror)
    run_git(own / "pushed", "push", "--mirror", mirror)
    simulation.hold_tree(own, "vancouver")
    for name in ("pushed/.git/refs/heads/feature", "cleaned/nested/.git/HEAD"):
        simulation.hold_tree(own / name, "tokyo")
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(5)
    for name, arguments in (("pushed", ("push", "--mirror", mirror)), ("cleaned", ("clean", "-fd"))):
        result = run_git(own / name, *arguments, launcher=LAUNCHER)
        print(f"git {arguments[0]} exited with {result.returncode}: {(result.stdout + result.stderr).strip()[:300]!r}")
    simulation.run_sim("heal")
    time.sleep(3)
    check_equal("branches of the mirror", run_git(mirror, "branch", "--format=%(refname:short)").stdout.split(), ["feature/lighting", "main"])
    check_equal("file of the nested repository", get_outcome((own / "cleaned/nested/notes.txt").read_text), "saved work")


run_check(check_git, timeout_seconds=115)
