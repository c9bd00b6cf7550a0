"""A copy of a sealed tree that does not fit at its site fetches the same extents over the WAN every 2 s, without end.

tokyo has 100 MiB per node, and gets a copy of 160 MiB. `seal --copy-at --wait` fails with ENOSPC. Nothing uses the
cluster afterwards, but the link keeps carrying bytes that tokyo then refuses. No command cancels the copy, except `unseal`.

--control gives tokyo 400 MiB per node.
"""
from operator_common import *

MIB = 1 << 20
TREE_MIB, IDLE_SECONDS = 160, 30


def get_sent_mib(cluster):
    links = json.loads(cluster.run_admin_command("status", "--json").stdout)["links"]
    return next(link["sent_bytes"] for link in links if link["from"] == "london") // MIB


def run_copy(cluster):
    cluster.start_nodes(*list_node_names("london"))
    cluster.start_nodes(*list_node_names("tokyo"), flags=["--capacity-mib", 400 if IS_CONTROL else 100])
    cluster.wait_until_healthy()
    tree = cluster.start_mount("workstation", "london") / "library"
    tree.mkdir()
    for index in range(TREE_MIB // 10):
        write_file(tree / f"texture{index}", os.urandom(10 * MIB))
    result = cluster.run_command("seal", tree, "--copy-at", "tokyo", "--wait", check=False)
    print((result.stderr + result.stdout).splitlines()[-1])
    time.sleep(5)
    previous_mib = get_sent_mib(cluster)
    time.sleep(IDLE_SECONDS)
    sent_mib = get_sent_mib(cluster) - previous_mib
    report_result(f"MiB sent to tokyo in {IDLE_SECONDS} idle seconds after the command", sent_mib, "at most 16", sent_mib <= 16)


run_scenario(run_copy, ["london", "tokyo"])
