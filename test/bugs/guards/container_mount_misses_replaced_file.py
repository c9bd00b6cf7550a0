#!/usr/bin/env python3
"""On a mount in its own PID namespace, as in a container, stat and open fail for a file that always exists.

Writers at another mount replace `scene` by temporary file and rename. Readers stat the temporary names, as `ls -l` does, and
read `scene`. There is no fault. The mount sees every caller as thread 0.

With --control, the mount is in the callers' PID namespace.
"""
import collections
import os
import subprocess
import time

from guards_common import *

USER_ID = 61001
DURATION_SECONDS = 30
WRITER_COUNT = 2


def save_scene(index):
    with open(f"temporary{index}", "wb") as file:
        file.write(b"content")
    os.rename(f"temporary{index}", "scene")


def read_scene(index):
    get_errno_name(os.stat, f"temporary{index}")
    read_file("scene")


def count_outcomes(directory_descriptor, operation, index):
    os.fchdir(directory_descriptor)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        counts[operation.__name__, get_errno_name(operation, index % WRITER_COUNT)] += 1
    return counts


def test_container_mount(simulation):
    private_directory = f"{simulation.state_directory}/private"
    cluster_path, certificate_path = f"{private_directory}/admin.toml", f"{simulation.directory}/container.pem"
    simulation.run_roamfs("cert", "issue", "--cluster", cluster_path, "--authority", f"{private_directory}/authority.pem",
                          "--role", "mount", "--site", "vancouver", "--name", "container", "--out", certificate_path, check=True)
    mount_point = f"{simulation.directory}/container"
    os.mkdir(mount_point)
    namespace_flags = ["--mount"] if IS_CONTROL else ["--pid", "--mount-proc"]
    process = subprocess.Popen(["unshare", "--fork", "--kill-child=TERM", *namespace_flags, simulation.program, "mount", "--allow-untraceable-callers", "--on-unreachable=refuse",
                                "--cluster", cluster_path, "--cert", certificate_path, mount_point], stderr=subprocess.DEVNULL)
    try:
        root, deadline = f"/proc/{process.pid}/root{mount_point}", time.monotonic() + 20
        while os.stat(root).st_dev == os.stat(mount_point).st_dev:
            if time.monotonic() > deadline:
                raise SetupError("the mount did not start within 20 s")
            time.sleep(0.1)
        make_directory(f"{root}/shot", 0o755, USER_ID, USER_ID)
        write_file(f"{root}/shot/scene", b"content", 0o644, USER_ID, USER_ID)
        descriptor = os.open(f"{root}/shot", os.O_RDONLY)
        other_descriptor = os.open(f"{simulation.get_mount_point('vancouver-1')}/shot", os.O_RDONLY)
        roles = [(other_descriptor, save_scene)] * WRITER_COUNT + [(descriptor, read_scene)] * 4
        users = [UserProcess(USER_ID, lambda role=role, index=index: count_outcomes(*role, index)) for index, role in enumerate(roles)]
        counts = sum((user.get_result() for user in users), collections.Counter())
        os.close(descriptor)
        os.close(other_descriptor)
    finally:
        process.kill()  # The mount gets SIGTERM.
        process.wait()
        time.sleep(2)
    errors = {key: count for key, count in counts.items() if key[1] != "success"}
    report_result(not errors, f"errors in {sum(counts.values())} calls", errors, {})


run_test(test_container_mount, "--sites", "1")
