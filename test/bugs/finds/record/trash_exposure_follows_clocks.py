"""U41: a file that was removed in a private tree must not become readable by a later chmod of an ancestor, whatever the nodes' clocks (S32).

tokyo's clocks are 10 s ahead. It owns the file's directory, and vancouver owns the ancestor. --control leaves the clocks as they are.
"""
import os, subprocess
from record_common import report_result, run_reproduction, write_file


def check_promise(simulation, is_control):
    root = simulation.get_mount_point("vancouver-1")
    os.makedirs(root + "/private/docs")
    os.chmod(root + "/private", 0o700)
    write_file(root + "/private/docs/secret", b"secret")
    simulation.require_roamfs("hold", root + "/private", "--at", "vancouver")
    simulation.require_roamfs("hold", root + "/private/docs", "--at", "tokyo")
    simulation.require_roamfs("move", root + "/private/docs", "--to", "tokyo", "--wait")
    for node in [] if is_control else simulation.nodes["tokyo"]:
        simulation.run_sim("node", "set-clock", node, "--offset=10s")
    os.unlink(root + "/private/docs/secret")
    os.chmod(root + "/private", 0o755)
    with open(os.environ["ROAMFS"], "rb") as program:
        listing = subprocess.run([f"/proc/self/fd/{program.fileno()}", "trash", "list", "."], cwd=root, user=2001, group=2001, extra_groups=[],
                                 pass_fds=[program.fileno()], capture_output=True, text=True, check=True)
    return report_result("another user's list has the file", "secret" in listing.stdout, False)


run_reproduction(check_promise, mounts_per_site=1, flags=["--trash-retention", "24h"])
