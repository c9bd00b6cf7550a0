#!/usr/bin/env python3
"""The column MOUNTS of `status` must not grow while the number of mounts stays at 1.

Ten directories get a policy with an interval of 10 s. --control sets no policy.
"""
from backup_common import *

POLICY_COUNT = 10


def check_mount_count(simulation):
    root = simulation.get_mount_path("vancouver")
    os.mkdir(f"{root}/snapshots")
    for index in range(POLICY_COUNT):
        os.mkdir(f"{root}/shot-{index}")
        write_file(f"{root}/shot-{index}/scene", b"content")
        if not IS_CONTROL:
            require_roamfs("protect", f"{root}/shot-{index}", "--every", "10s", "--into", f"{root}/snapshots")
    time.sleep(45)
    nodes = json.loads(require_success(simulation.run_admin_command("status", "--json")))["sites"][0]["nodes"]
    mount_count = max(node["mounts"] for node in nodes)
    report_result("the highest count of mounts at a node", mount_count, f"1, or at most {1 + POLICY_COUNT} with running policies", mount_count <= 1 + POLICY_COUNT)


run_script(check_mount_count, "--sites", 1, "--shards", 4)
