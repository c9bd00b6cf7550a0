"""A slow leader whose followers are dead postpones refusals at all sites, and the fence of its site's writers.

Two nodes of vancouver are killed. The third, which leads the only shard, runs for 100 ms of each 1.5 s, as in the help of "sim node slow".
A mount of vancouver has unsaved writes in a file of tokyo. Control: the leader is not slow.
"""
from known_common import *

MAX_DURATION = 5.0


def measure_call(function, *arguments):
    start_time = time.monotonic()
    return try_call(function, *arguments), time.monotonic() - start_time


def throttle_process(pid, stop_event):
    while not stop_event.is_set():
        os.kill(pid, signal.SIGSTOP)
        time.sleep(1.4)
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.1)


def check_refusal(cluster):
    cluster.start_sites(shard_count=1, rtt="40ms")
    vancouver_path, tokyo_path = cluster.create_file("west", b"scene"), cluster.create_file("east", b"scene", "tokyo")
    pids = {name: node["pid"] for name, node in cluster.get_processes("nodes").items()}
    time.sleep(4)
    read_file(cluster.get_path("tokyo-1", vancouver_path))
    reader = os.open(cluster.get_path("tokyo-1", tokyo_path), os.O_RDONLY)
    os.write(os.open(cluster.get_path("vancouver-1", tokyo_path), os.O_WRONLY), bytes(200_000))
    stop_event = threading.Event()
    for name in ("vancouver-2", "vancouver-3"):
        os.kill(pids[name], signal.SIGKILL)
    throttle = None if IS_CONTROL else start_call(throttle_process, pids["vancouver-1"], stop_event)
    calls = {f"utime of vancouver's file at {mount}": start_call(measure_call, os.utime, cluster.get_path(mount, vancouver_path)) for mount in ("vancouver-1", "tokyo-1")}
    calls["pread of tokyo's file at tokyo-1"] = start_call(measure_call, os.pread, reader, 5, 0)
    for description, call in calls.items():
        result, duration = call.result(90)
        report_result(duration <= MAX_DURATION, description, f"{result} after {duration:.2f} s", f"a return within {MAX_DURATION} s")
    stop_event.set()
    if throttle:
        throttle.result()


run_check(check_refusal)
