"""`usage` of an idle tree must report an age of about 0.5 s (O48), also after the seal of an unrelated tree that spans two sites.

--control seals a tree that one site owns.
"""
import json, os, time
from record_common import report_result, run_reproduction, write_file


def check_promise(simulation, is_control):
    root = simulation.get_mount_point("vancouver-1")
    for directory in ("/asset/textures", "/idle"):
        os.makedirs(root + directory)
        write_file(root + directory + "/file", b"content")
    if not is_control:
        simulation.require_roamfs("move", root + "/asset/textures", "--to", "tokyo", "--wait")
    simulation.require_roamfs("seal", root + "/asset")
    time.sleep(12)
    age_seconds = json.loads(simulation.require_roamfs("usage", root + "/idle", "--json"))["age_s"]
    return report_result(f"age_s of {age_seconds:.1f} is below 3", age_seconds < 3, True)


run_reproduction(check_promise, mounts_per_site=1)
