#!/usr/bin/env python3
"""In a cut, a rename into a tree at its quota succeeds if the unreachable site has the tree's bytes. Creates still give EDQUOT.

Expected: EDQUOT, since nothing was free when the cut began (docs/quotas.md).

--control omits the cut.
"""
from admin_common import *

LIMIT_BYTES, FILE_COUNT = 16 << 20, 10


def test(simulation):
    mount_point = simulation.get_mount_point("vancouver-1")
    show, outside = f"{mount_point}/show", f"{mount_point}/outside"
    for directory in (show, outside, f"{show}/remote"):
        make_directory(directory, 0o777)
    write_file(f"{show}/remote/file", bytes(LIMIT_BYTES))
    for index in range(FILE_COUNT):
        write_file(f"{outside}/{index}", bytes(1 << 20), 0o644, ALICE_UID, ALICE_UID)
    for path, site in ((show, "vancouver"), (outside, "vancouver"), (f"{show}/remote", "tokyo")):
        simulation.run_roamfs("hold", path, "--at", site, check=True)
    simulation.run_roamfs("quota", "set", show, "--bytes", str(LIMIT_BYTES), check=True)
    time.sleep(6)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(10)
    outcome = get_errno_name(os.mkdir, f"{show}/probe")
    require_condition(outcome == "EDQUOT", f"mkdir gave {outcome}, expected EDQUOT")
    outcomes = run_as_user(ALICE_UID, lambda: [get_errno_name(os.rename, f"{outside}/{index}", f"{show}/{index}") for index in range(FILE_COUNT)])
    report_result("success" not in outcomes, "successful renames into the full tree", outcomes.count("success"), 0)


run_test(test, "--sites", "2")
