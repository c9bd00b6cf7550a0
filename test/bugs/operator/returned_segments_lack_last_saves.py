"""Files that were saved just before a crash stay unreadable after the segment files are put back, as docs/operations.md advises. `status` says healthy.

All nodes are killed, and start once without extents/segments, as if that volume was not mounted yet. Then they get the intact files back.
--control restarts them with the segments. --idle waits 10 s before the crash. --short starts on truncated copies instead.
"""
from operator_common import *

FILE_COUNT = 100


def check_returned_segments(cluster):
    names, content = list_node_names("tokyo"), os.urandom(100_000)
    directories = [cluster.get_data_directory(name) / "extents" for name in names if not IS_CONTROL]
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    mount = cluster.start_mount("writer", "tokyo")
    for index in range(FILE_COUNT):
        write_file(mount / str(index), content)
    time.sleep(10 if "--idle" in sys.argv else 0)
    cluster.stop_nodes(*names, signal_number=signal.SIGKILL)
    cluster.stop_mount("writer", signal.SIGKILL)
    for directory in directories:
        (directory / "segments").rename(directory / "moved")
        if "--short" in sys.argv:
            copy_directory(directory / "moved", directory / "segments")
            for path in (directory / "segments").iterdir():
                os.truncate(path, path.stat().st_size // 4)
    cluster.start_nodes(*names)
    wait_until(lambda: cluster.describe_site("tokyo") == "serves", "tokyo serves")
    time.sleep(2)
    cluster.stop_nodes(*names)
    for directory in directories:
        shutil.rmtree(directory / "segments")
        (directory / "moved").rename(directory / "segments")
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    mount = cluster.start_mount("reader", "tokyo")
    with concurrent.futures.ThreadPoolExecutor(FILE_COUNT) as executor:
        results = list(executor.map(read_file, [mount / str(index) for index in range(FILE_COUNT)]))
    print("errors:", {result[:40] for result in results if result != content})
    report_result("unreadable saved files", [index for index, result in enumerate(results) if result != content], [])


run_scenario(check_returned_segments, ["tokyo"])
