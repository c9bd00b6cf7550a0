"""Helpers of the scripts that run Git."""
import subprocess
import sys
import threading

IS_WAITING = "--wait" in sys.argv
# POLICY_FLAGS apply to `sim up` and to `mount`.
POLICY_FLAGS = ("--on-unreachable=wait",) if IS_WAITING else ()
# UNTRACEABLE_FLAGS apply to a mount in a container, which waits by default.
UNTRACEABLE_FLAGS = ("--allow-untraceable-callers", *(() if IS_WAITING else ("--on-unreachable=refuse",)))
CUT_SECONDS = 8


def run_git(directory, *arguments, check=True):
    return subprocess.run(["git", "-C", directory, "-c", "user.name=artist", "-c", "user.email=artist@example.com", *arguments],
                          capture_output=True, text=True, check=check)


def heal_later(simulation):
    """With --wait, end the cut after CUT_SECONDS, because the commands in it do not return before."""
    if IS_WAITING:
        threading.Timer(CUT_SECONDS, simulation.run_sim, ["heal"]).start()
