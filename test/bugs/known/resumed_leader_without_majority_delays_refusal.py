"""A former leader that resumes without a majority postpones the refusal beyond 5 s.

All three nodes of vancouver are paused, and only the leader of its shard resumes, 3.2 s later. The site has no majority during the calls.
With --kill, the nodes are killed and the leader is started again. Control: the leader does not return.
"""
from known_common import *

REFUSAL_LIMIT, RESUME_DELAY, ROUND_COUNT = 5.0, float(os.environ.get("RESUME_DELAY", 3.2)), 3
IS_KILL = "--kill" in sys.argv


def measure_call(function, *arguments):
    start_time = time.monotonic()
    return try_call(function, *arguments), time.monotonic() - start_time


def get_leader_count(cluster):
    return json.loads(cluster.run_roamfs("status", *cluster.admin_flags, "--json", check=False).stdout)["sites"][0]["nodes"][0]["leaders"]


def check_refusal(cluster):
    cluster.start_sites(shard_count=1, rtt="40ms")
    path = cluster.create_file("show", b"scene")
    for _ in range(ROUND_COUNT):
        time.sleep(5)
        descriptors = {mount: os.open(cluster.get_path(mount, path), os.O_RDONLY) for mount in ("vancouver-1", "tokyo-1")}
        leader = "vancouver-1"  # The preferred leader of shard 0.
        assert wait_until(lambda: get_leader_count(cluster), 60, 0.5), f"{leader} does not lead"
        pids = {name: node["pid"] for name, node in cluster.get_processes("nodes").items() if name.startswith("vancouver")}
        for pid in pids.values():
            os.kill(pid, signal.SIGKILL if IS_KILL else signal.SIGSTOP)
        calls = {mount: start_call(measure_call, os.fchmod, descriptor, 0o600) for mount, descriptor in descriptors.items()}
        time.sleep(RESUME_DELAY)
        if not IS_CONTROL:
            cluster.run_sim("node", "start", leader, check=False) if IS_KILL else os.kill(pids[leader], signal.SIGCONT)
        for mount, call in calls.items():
            error, duration = call.result(70)
            report_result(error == "EHOSTUNREACH" and duration <= REFUSAL_LIMIT, f"fchmod at {mount}", f"{error} after {duration:.2f} s", f"EHOSTUNREACH within {REFUSAL_LIMIT} s")
        for name, pid in pids.items():
            cluster.run_sim("node", "start", name, check=False) if IS_KILL else os.kill(pid, signal.SIGCONT)
        for descriptor in descriptors.values():
            try_call(os.close, descriptor)


run_check(check_refusal)
