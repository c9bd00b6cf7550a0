"""Another mount's append lands inside one append of 8 MiB, which the kernel splits into requests of 1 MiB.

Control: the appends have 1 MiB less one page, and so take one request.
"""
import itertools
from known_common import *

LENGTH, APPEND_COUNT = (1 << 20) - PAGE_SIZE if IS_CONTROL else 8 << 20, 4


def append_records(path, value):
    with open(path, "ab", buffering=0) as file:
        return all(os.write(file.fileno(), value * LENGTH) == LENGTH for _ in range(APPEND_COUNT))


def check_appends(cluster):
    cluster.start_sites("--mounts-per-site", "2", rtt="10ms")
    name = cluster.create_file("log", b"")
    appends = [start_call(append_records, cluster.get_path(mount, name), value) for mount, value in (("vancouver-1", b"a"), ("vancouver-2", b"b"))]
    assert [get_result(append, 60) for append in appends] == [True, True], "an append failed"
    pages = read_file(cluster.get_path("vancouver-1", name))[::PAGE_SIZE]
    torn_count = sum(len(list(run)) * PAGE_SIZE % LENGTH != 0 for _, run in itertools.groupby(pages))
    report_result(torn_count == 0, "runs of one mount's bytes that are no whole appends", torn_count, 0)


run_check(check_appends)
