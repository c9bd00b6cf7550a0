#!/usr/bin/env python3
"""An ordinary user adds any outside tree to a tree at its quota, once each 10 s, by `protect OUTSIDE --into FULL` and `unseal`.

Expected: `protect` or `unseal` gives EDQUOT, as `seal --as` does (docs/quotas.md, issue 48 item 4).

--control takes the snapshots with `seal --as`.
"""
from admin_common import *

LIMIT_BYTES = 1 << 20


def test(simulation):
    mount_point = simulation.get_mount_point("vancouver-1")
    show, outside = f"{mount_point}/show", f"{mount_point}/outside"
    for directory in (show, outside, f"{show}/target"):
        make_directory(directory, 0o755, ALICE_UID, ALICE_UID)
    write_file(f"{show}/other", bytes(LIMIT_BYTES))
    write_file(f"{outside}/file", bytes(20 << 20), 0o644, ALICE_UID, ALICE_UID)
    simulation.run_roamfs("quota", "set", show, "--bytes", str(LIMIT_BYTES), check=True)
    time.sleep(6)
    require_condition(get_errno_name(os.mkdir, f"{show}/probe") == "EDQUOT", "the quota is not reached")
    if IS_CONTROL:
        simulation.run_roamfs("seal", outside, "--as", f"{show}/target/snapshot", uid=ALICE_UID)
    else:
        simulation.run_roamfs("protect", outside, "--into", f"{show}/target", "--every", "10s", uid=ALICE_UID)
    time.sleep(14)
    for name in os.listdir(f"{show}/target"):
        simulation.run_roamfs("unseal", f"{show}/target/{name}", uid=ALICE_UID)
    time.sleep(2)
    byte_count = simulation.read_json("usage", show)["bytes"]
    report_result(byte_count == LIMIT_BYTES, "bytes in the tree", byte_count, LIMIT_BYTES)


run_test(test, "--sites", "1")
