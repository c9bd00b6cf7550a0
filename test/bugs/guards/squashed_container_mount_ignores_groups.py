#!/usr/bin/env python3
"""A mount with root squash in its own PID namespace, as in a container, ignores the supplementary groups of ordinary users.

There is no fault. With --control, the mount is in the callers' PID namespace.
"""
import os
import subprocess
import time

from guards_common import *

USER_ID, OWNER_ID, GROUP_ID = 61001, 61002, 62000


def use_group_directory(root_descriptor):
    os.fchdir(root_descriptor)
    write_file("own", b"content")
    return {"read": get_errno_name(read_file, "show/scene"), "list": get_errno_name(os.listdir, "show"),
            "create": get_errno_name(write_file, "show/frame", b"content"), "chgrp": get_errno_name(os.chown, "own", -1, GROUP_ID)}


def test_container_mount(simulation):
    directory = f"{simulation.get_mount_point('vancouver-1')}/show"
    make_directory(directory, 0o2770, OWNER_ID, GROUP_ID)
    write_file(f"{directory}/scene", b"content", 0o660, OWNER_ID, GROUP_ID)
    private_directory = f"{simulation.state_directory}/private"
    cluster_path, certificate_path = f"{private_directory}/admin.toml", f"{simulation.directory}/container.pem"
    simulation.run_roamfs("cert", "issue", "--cluster", cluster_path, "--authority", f"{private_directory}/authority.pem", "--role", "mount",
                          "--root-squash", "--site", "vancouver", "--name", "container", "--out", certificate_path, check=True)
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
        descriptor = os.open(root, os.O_PATH)
        outcomes = run_as_user(USER_ID, lambda: use_group_directory(descriptor), groups=[GROUP_ID])
        os.close(descriptor)
    finally:
        process.kill()  # The mount gets SIGTERM.
        process.wait()
        time.sleep(2)
    for operation, outcome in outcomes.items():
        report_result(outcome == "success", f"{operation} by a member of the group", outcome, "success")


run_test(test_container_mount, "--sites", "1")
