#!/usr/bin/env python3
"""`roamfs restore` by the owner of the files fails if the snapshot has a directory of mode 0555 (docs/sealing.md: "Root, or to own the files").

A lost read-only directory is not restored, nor is any name after it. If it has survived, the command still exits with 1.
Each run leaves its staging directory in the target, although it was not killed. --control uses mode 0755.
"""
import os
import shutil
import subprocess

from operator_common import IS_CONTROL, SetupError, list_node_names, read_file, report_result, run_scenario

USER_ID = 1000


def run_restore(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    tokyo = cluster.start_mount("tokyo-ws", "tokyo")
    program = shutil.copy(cluster.program, cluster.directory / "roamfs")

    def run_as_owner(command):
        return subprocess.run(command, shell=True, user=USER_ID, group=USER_ID, extra_groups=[], cwd=tokyo, capture_output=True, text=True, timeout=60)

    setup = run_as_owner(f"mkdir -p work/published && echo v1 > work/published/rig.usd && chmod {755 if IS_CONTROL else 555} work/published && "
                         f"{program} seal work --as snapshot && chmod 755 work/published && rm -r work/published")
    if setup.returncode:
        raise SetupError(setup.stderr)
    restore = run_as_owner(f"{program} restore snapshot work")
    report_result(f"exit status of restore, which printed {restore.stderr!r}", restore.returncode, 0)
    report_result("content of the lost file", read_file(tokyo / "work/published/rig.usd"), b"v1\n")
    report_result("names in the target", sorted(os.listdir(tokyo / "work")), ["published"])


run_scenario(run_restore, ["tokyo"])
