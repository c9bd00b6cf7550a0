"""A file that was removed before its directory was sealed must stay in the trash for trash_retention (S28).

--control takes a snapshot with `seal --as` instead, which leaves the directory in place.
"""
import json, os
from record_common import read_file, report_result, run_reproduction, write_file


def check_promise(simulation, is_control):
    root = simulation.get_mount_point("vancouver-1")
    os.makedirs(root + "/library/oak/textures")
    write_file(root + "/library/oak/oak.usd", b"scene")
    write_file(root + "/library/oak/textures/bark.exr", b"texture")
    os.unlink(root + "/library/oak/textures/bark.exr")

    def count_entries():
        return len(json.loads(simulation.require_roamfs("trash", "list", root, "--json"))["entries"] or [])

    if count_entries() != 1:
        raise RuntimeError("the removal has not added one trash entry")
    simulation.require_roamfs("seal", root + "/library/oak", *(["--as", root + "/snapshot"] if is_control else []))
    results = [report_result("trash entries after seal", count_entries(), 1)]
    if not is_control:
        simulation.require_roamfs("unseal", root + "/library/oak")
    restore = simulation.run_roamfs("trash", "restore", root + "/library/oak/textures/bark.exr", "--as", root + "/bark.exr")
    print(restore.stderr.strip())
    results.append(report_result("restored content", read_file(root + "/bark.exr") if restore.returncode == 0 else None, b"texture"))
    return all(results)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=1, flags=["--trash-retention", "24h"])
