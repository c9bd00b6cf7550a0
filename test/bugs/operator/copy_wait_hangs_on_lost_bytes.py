"""After a site's loss, `seal --copy-at --wait` never returns for a tree that has one lost file, and `unseal` always fails.

The tree belongs to london, and one of its seven files had its bytes at paris. Step 3 of the recovery in docs/backup.md
gives the tree a copy. The command prints the same progress line without end, and never names the cause.

--control keeps all files at london.
"""
from operator_common import *

COMMAND_TIMEOUT_S = 30


def run_copy(cluster):
    cluster.start_nodes(*list_node_names("london", "tokyo", "paris"))
    cluster.wait_until_healthy()
    mount = cluster.start_mount("workstation", "london")
    tree = mount / "library"
    tree.mkdir()
    for index in range(7):
        write_file(tree / f"texture{index}", os.urandom(300_000))
    if not IS_CONTROL:
        # A file that paris has created has no replica or cached copy at london.
        paris = cluster.start_mount("paris", "paris")
        os.mkdir(paris / "work")
        write_file(paris / "work/texture", os.urandom(300_000))
        os.rename(paris / "work/texture", paris / "library/texture0")
        cluster.stop_mount("paris")
    cluster.run_command("seal", tree)
    cluster.destroy_site("paris")
    print("repair:", json.loads(cluster.run_command("fsck", mount, "--repair", "--json").stdout)["repair"])
    try:
        result = cluster.run_command("seal", tree, "--copy-at", "tokyo", "--wait", check=False, timeout_s=COMMAND_TIMEOUT_S)
        outcome = f"exit status {result.returncode}"
    except subprocess.TimeoutExpired:
        outcome = f"still running after {COMMAND_TIMEOUT_S} s"
    report_result("seal --copy-at tokyo --wait", outcome, "any exit status", outcome.startswith("exit"))
    result = cluster.run_command("unseal", tree, check=False)
    print("unseal:", (result.stderr + result.stdout).splitlines()[-1])


run_scenario(run_copy, ["london", "tokyo", "paris"])
