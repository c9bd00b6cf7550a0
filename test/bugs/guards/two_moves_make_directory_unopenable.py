"""After two renames at another mount, a directory in use gets a second inode, and nobody on this mount can list it by its name.

One process is in inbox/shot and has it open. Another is in show/sequence. The other mount renames show, and moves shot
into sequence. The second process then calls stat on shot. There is no fault, no concurrency and no local rename.
With --control, show keeps its name.
"""
import os
import subprocess
import time

from guards_common import *

ROUND_COUNT, WAIT_SECONDS = 3, 10


def run_round(mount, other_mount, wait_seconds):
    for path in ("show/sequence", "inbox/shot"):
        os.makedirs(f"{other_mount}/{path}")
    user = subprocess.Popen(["sh", "-c", "exec 3< .; echo; exec sleep 200"], cwd=f"{mount}/inbox/shot", stdout=subprocess.PIPE)
    try:
        user.stdout.readline()
        os.chdir(f"{mount}/show/sequence")
        show = "show" if IS_CONTROL else "renamed"
        os.rename(f"{other_mount}/show", f"{other_mount}/{show}")
        os.rename(f"{other_mount}/inbox/shot", f"{other_mount}/{show}/sequence/shot")
        os.stat("shot")
        os.chdir("/")
        time.sleep(wait_seconds)
        path = f"{mount}/{show}/sequence/shot"
        outcome = get_errno_name(os.listdir, path)
        report_result(outcome == "success", f"listing by the full path after {wait_seconds} s", outcome, "success")
        actual = os.readlink(f"/proc/{user.pid}/cwd")
        report_result(actual == path, "working directory of the first process", os.path.relpath(actual, mount), os.path.relpath(path, mount))
    finally:
        user.kill()
        user.wait()


def test_moves(simulation):
    for index in range(ROUND_COUNT):
        run_round(*(f"{simulation.get_mount_point(name)}/{index}" for name in ("vancouver-2", "vancouver-1")), WAIT_SECONDS)


run_test(test_moves, "--sites", "1", "--mounts-per-site", "2")
