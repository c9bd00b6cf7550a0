"""A node without its segment files, as after an interrupted copy, counts as healthy. After the same at the other two, the file data is lost.

--control leaves the segments. --returned removes them from all nodes at once, and puts them back after a start.
"""
import os
import sys

from operator_common import IS_CONTROL, list_node_names, read_file, report_result, run_scenario, wait_until, write_file


def check_segments(cluster):
    names, content = list_node_names("tokyo"), os.urandom(1 << 20)
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    write_file(cluster.start_mount("writer", "tokyo") / "scene", content)
    cluster.stop_mount("writer")
    cluster.wait_until_healthy()

    def restart_nodes(group, source, target):
        cluster.stop_nodes(*group)
        for directory in () if IS_CONTROL else map(cluster.get_data_directory, group):
            (directory / "extents" / source).rename(directory / "extents" / target)
        cluster.start_nodes(*group)

    if "--returned" in sys.argv:
        restart_nodes(names, "segments", "moved")
        wait_until(lambda: cluster.describe_site("tokyo") == "serves", "tokyo serves")
        restart_nodes(names, "moved", "segments")
        cluster.wait_until_healthy()
    else:
        for name in names:
            restart_nodes([name], "segments", "moved")
            cluster.wait_until_healthy()
    actual = read_file(cluster.start_mount("reader", "tokyo") / "scene")
    report_result("content of the file", "saved" if actual == content else actual[:60], "saved")


run_scenario(check_segments, ["tokyo"])
