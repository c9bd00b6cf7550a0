"""Helpers of the scripts that run Git."""
import subprocess


def run_git(directory, *arguments, check=True):
    return subprocess.run(["git", "-C", directory, "-c", "user.name=artist", "-c", "user.email=artist@example.com", *arguments],
                          capture_output=True, text=True, check=check)
