#!/usr/bin/env python3
"""On a flapping link, a stat at the owner's site waits over 12 s for a remote writer, and is then refused.

The outages last 0.6 s and the link works for 1 s of every 5 s, so docs/guarantees.md promises 5 s. With --control, the link stays down.
With --relay, a third site is reachable throughout and the outages last 1.2 s: no call may fail at all (G16). Its control also keeps the link down.
"""
import errno, itertools, multiprocessing, os, sys, time
from pathlib import Path
from history_common import report_result, run_reproduction

HAS_RELAY = "--relay" in sys.argv
DOWN_SECONDS, UP_SECONDS, FLAP_SECONDS, WRITE_LENGTH = 1.2 if HAS_RELAY else 0.6, 0.15, 45, 500000


def record_calls(call, deadline, results):
    outcomes = []
    for index in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
        start, error_name = time.monotonic(), None
        try:
            call(index)
        except OSError as error:
            error_name = errno.errorcode[error.errno]
        outcomes.append((round(time.monotonic() - start, 1), error_name))
        time.sleep(0.15)
    results.put((call.__name__, outcomes))


def check_promise(simulation, is_control):
    owner, remote = (Path(simulation.get_mount_point(mount), "shot/file") for mount in ("vancouver-1", "tokyo-1"))
    owner.parent.mkdir(), owner.touch()
    simulation.run_roamfs("hold", owner.parent, "--at", "vancouver").check_returncode()
    descriptors, results, deadline = [], multiprocessing.Queue(), time.monotonic() + FLAP_SECONDS

    def write_remotely(index):
        descriptors[:] = descriptors or [os.open(remote, os.O_WRONLY)]
        os.pwrite(descriptors[0], bytes(WRITE_LENGTH), index % 8 * WRITE_LENGTH)

    def stat_at_owner(_):
        owner.stat()

    processes = [multiprocessing.Process(target=record_calls, args=(call, deadline, results)) for call in (write_remotely, stat_at_owner)]
    [process.start() for process in processes], time.sleep(2)
    while time.monotonic() < deadline:
        simulation.run_sim("link", "vancouver", "tokyo", "--down"), time.sleep(DOWN_SECONDS)
        if not is_control:
            simulation.run_sim("link", "vancouver", "tokyo", "--up"), time.sleep(UP_SECONDS)
    simulation.run_sim("heal")
    outcomes = dict(results.get() for _ in processes)
    [process.join() for process in processes]
    for name, each in outcomes.items():
        print(f"{name}: {len(each)} calls, {sum(bool(error) for _, error in each)} errors, slowest {sorted(each, key=lambda outcome: -outcome[0])[:3]}")
    if HAS_RELAY:
        return report_result("failed calls", sum(bool(error) for each in outcomes.values() for _, error in each), 0)
    return report_result("calls of stat that failed or took 10 s", [each for each in outcomes["stat_at_owner"] if each[1] or each[0] > 10], [])


run_reproduction(check_promise, node_counts=(3,) * (2 + HAS_RELAY), mounts_per_site=1, shard_count=2, rtt_ms=150)
