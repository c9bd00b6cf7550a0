"""On a link that flaps, a failover at the caller's site delays a refusal beyond 5 s of outages.

The link is down for 1.2 s and up for 0.1 s in turns, and then stays down. The leader of tokyo's only shard is killed in the third outage.
Control: no node is killed.
"""
from known_common import *

REFUSAL_LIMIT, DOWN_DURATION, UP_DURATION, FLAP_COUNT, KILL_DELAY = 5.0, 1.2, 0.1, 3, 2.8


def check_refusal(cluster):
    cluster.start_sites(shard_count=1, rtt="10ms")
    cluster.create_file("show", b"scene")
    os.makedirs(cluster.get_path("vancouver-1", "show/pinned/shot"))
    cluster.hold_path(cluster.get_path("vancouver-1", "show/pinned/shot"), "tokyo")
    cluster.run_sim("link", "vancouver", "tokyo", "--rtt", "100ms")
    leader_pid = cluster.get_processes("nodes")["tokyo-1"]["pid"]
    time.sleep(4)
    cluster.cut_link()
    start_time, return_times = time.monotonic(), []
    rename = start_call(os.rename, cluster.get_path("tokyo-1", "show/pinned"), cluster.get_path("tokyo-1", "show/renamed"))
    rename.add_done_callback(lambda _: return_times.append(time.monotonic()))
    if not IS_CONTROL:
        start_call(os.kill, leader_pid, signal.SIGKILL, delay=KILL_DELAY)
    contacts = []
    for _ in range(FLAP_COUNT):
        time.sleep(DOWN_DURATION)
        cluster.heal_link()
        heal_time = time.monotonic()
        time.sleep(UP_DURATION)
        cluster.cut_link()
        contacts.append((heal_time, time.monotonic()))
    assert wait_until(lambda: return_times, 60), "the rename has not returned"
    duration = return_times[0] - start_time - sum(max(min(end, return_times[0]) - start, 0) for start, end in contacts)
    error = rename.result()
    report_result(error is None or duration <= REFUSAL_LIMIT, "rename", f"{error or 'success'} after {duration:.2f} s of outages", f"success, or a refusal within {REFUSAL_LIMIT} s")


run_check(check_refusal)
