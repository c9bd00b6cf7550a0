"""While the owner of the upper directories is cut off, a site that owned nothing below them asks a third site in every path walk.

That lasts after it has taken over the files. Control: there is no cut.
"""
from known_common import *


def check_walks(cluster):
    cluster.start_sites(site_count=3)
    os.makedirs(cluster.get_path("vancouver-1", "show/sequence/shot"))
    write_file(cluster.get_path("vancouver-1", "show/sequence/shot/file"), b"content")
    cluster.hold_path(cluster.get_path("vancouver-1", "show"), "vancouver")
    cluster.hold_path(cluster.get_path("vancouver-1", "show/sequence"), "london")
    time.sleep(2)
    if not IS_CONTROL:
        cluster.run_sim("partition", "vancouver", "tokyo,london")
        time.sleep(5)
    path = cluster.get_path("tokyo-1", "show/sequence/shot/file")
    assert wait_until(lambda: try_call(read_file, path) == b"content", 15), "tokyo cannot read london's file"
    start_time = time.monotonic()
    for _ in range(3):
        read_file(path)
    duration = (time.monotonic() - start_time) / 3
    report_result(duration < 0.1, "a repeated read by path", f"{duration:.2f} s", "less than a round trip")


run_check(check_walks)
