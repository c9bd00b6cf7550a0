"""`prefetch --wait` reports a tree as cached although reads of it give EIO (the symptoms of bug 531, with the trigger of bug 533).

A node that caches extents of a removed site is down. Two answers of "not found" make those extents lost, and prefetch skips them as freed.

--lost caches nothing and stops no node, so the bytes are really lost. --control stops no node.
--errno also checks that no read gives EIO for the bytes of the stopped node.
"""
from operator_common import *

FILE_COUNT = 24


def run_prefetch_after_removal(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo, london = cluster.start_mount("tokyo-ws", "tokyo"), cluster.start_mount("london-ws", "london")
    content, paths = os.urandom(200_000), [f"v1/frames/{index}" for index in range(FILE_COUNT)]
    os.mkdir(tokyo / "v1")
    os.mkdir(london / "v1/frames")
    for path in paths:
        write_file(london / path, content)
    cluster.run_command("seal", tokyo / "v1")
    if "--lost" not in sys.argv:
        cluster.run_command("prefetch", tokyo / "v1", "--wait")
    cluster.stop_mount("london-ws")
    stopped_names = [] if IS_CONTROL or "--lost" in sys.argv else ["tokyo-2"]
    cluster.stop_nodes(*stopped_names)
    cluster.destroy_site("london")

    result = cluster.run_command("prefetch", tokyo / "v1", "--wait", check=False)
    print(result.stderr)
    errors = [actual[:40] for path in paths if (actual := read_file(tokyo / path)) != content]
    print("read errors:", set(errors))
    report_result("unreadable files after a successful prefetch", 0 if result.returncode else len(errors), 0)
    if "--errno" in sys.argv:
        report_result("reads with EIO", sum("errno 5 " in str(error) for error in errors), 0)
    cluster.start_nodes(*stopped_names)
    cluster.wait_until_healthy()
    print("readable files with all nodes:", sum(read_file(tokyo / path) == content for path in paths))


run_scenario(run_prefetch_after_removal, ["tokyo", "london"], timeout_s=100)
