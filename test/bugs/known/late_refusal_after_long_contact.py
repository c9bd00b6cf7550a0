"""A call that outlasts one outage and still runs at the next is refused later than 5 s after the first.

The link is down for 1 s, up for 3 s, and then stays down. The read needs about 7 s of it. Control: the link is cut once.
"""
from known_common import *

REFUSAL_LIMIT, DOWN_DURATION, UP_DURATION, READ_LENGTH = 5.0, 1.0, 3.0, 16 << 20


def check_refusal(cluster):
    cluster.start_sites(rtt="10ms")
    path = cluster.create_file("show", os.urandom(READ_LENGTH))
    cluster.run_sim("link", "vancouver", "tokyo", "--rtt", "300ms", "--mbit", "20")
    time.sleep(2)
    descriptor = os.open(cluster.get_path("tokyo-1", path), os.O_RDONLY)
    cluster.cut_link()
    start_time = time.monotonic()
    call = start_call(lambda: (try_call(os.pread, descriptor, READ_LENGTH, 0), time.monotonic() - start_time))
    if not IS_CONTROL:
        time.sleep(DOWN_DURATION)
        cluster.heal_link()
        time.sleep(UP_DURATION)
        cluster.cut_link()
    result, duration = call.result(60)
    report_result(duration <= REFUSAL_LIMIT, "read", f"{result if isinstance(result, str) else 'a short count'} after {duration:.2f} s", f"a refusal within {REFUSAL_LIMIT} s")


run_check(check_refusal)
