"""On a link that flaps, two kinds of call are still refused later than 5 s after their start.

A rename meets outages of 0.5 s, which look like delays, and a read of 1 MiB meets outages of 1 s. The link then stays down.
Control: the link is cut once.
"""
from known_common import *

REFUSAL_LIMIT, FLAP_DURATION = 5.0, 4.7


def check_call(cluster, description, down_duration, up_duration, function, *arguments):
    cluster.cut_link()
    start_time = time.monotonic()
    call = start_call(lambda: (try_call(function, *arguments), time.monotonic() - start_time))
    while not IS_CONTROL and time.monotonic() - start_time + down_duration < FLAP_DURATION:
        time.sleep(down_duration)
        cluster.heal_link()
        time.sleep(up_duration)
        cluster.cut_link()
    result, duration = call.result(60)
    outcome = result if result == "EHOSTUNREACH" else "success"
    report_result(outcome == "success" or duration <= REFUSAL_LIMIT, description, f"{outcome} after {duration:.2f} s", f"success, or a refusal within {REFUSAL_LIMIT} s")
    cluster.heal_link()
    time.sleep(4)


def check_refusals(cluster):
    cluster.start_sites(rtt="10ms")
    path = cluster.create_file("show", os.urandom(16 << 20))
    deep_path = "deep" + "/level" * 4
    os.makedirs(cluster.get_path("vancouver-1", f"{deep_path}/pinned/shot"))
    cluster.hold_path(cluster.get_path("vancouver-1", "deep"), "vancouver")
    cluster.hold_path(cluster.get_path("vancouver-1", f"{deep_path}/pinned/shot"), "tokyo")
    cluster.run_sim("link", "vancouver", "tokyo", "--rtt", "300ms", "--mbit", "20")
    time.sleep(4)
    parent = cluster.get_path("tokyo-1", deep_path)
    check_call(cluster, "rename in short outages", 0.5, 0.35, os.rename, f"{parent}/pinned", cluster.get_path("tokyo-1", "renamed"))
    descriptor = os.open(cluster.get_path("tokyo-1", path), os.O_RDONLY)
    check_call(cluster, "read of extents", 1.0, 0.16, os.pread, descriptor, 1 << 20, 12 << 20)


run_check(check_refusals)
