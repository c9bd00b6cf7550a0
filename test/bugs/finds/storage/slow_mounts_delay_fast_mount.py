#!/usr/bin/env python3
"""Mounts with slow links must delay only their own calls (docs/operations.md: "A slow path to a mount ... delays the calls that use it").

SLOW_COUNT mounts each receive at most RATE_MBIT, and each reads one large file. Another mount, with an unlimited link,
then reads 48 MiB in files of 1 MiB. It must take at most five times its time on the idle site, plus 2 s. --control leaves out the slow readers.
"""
from storage_common import *

SLOW_COUNT, RATE_MBIT = int(os.environ.get("SLOW_COUNT", 12)), int(os.environ.get("RATE_MBIT", 20))
READER_COUNT = int(os.environ.get("READER_COUNT", 1))
LARGE_COUNT, SMALL_COUNT = 8, 48


def read_idle_seconds():
    with open("/proc/stat") as file:
        rows = {line.split()[0]: line.split() for line in file}
    return sum(int(rows[f"cpu{core}"][4]) + int(rows[f"cpu{core}"][5]) for core in os.sched_getaffinity(0)) / os.sysconf("SC_CLK_TCK")


def measure_reads(mount, prefix):
    start, durations, initial_idle_seconds = time.monotonic(), [], read_idle_seconds()
    for index in range(SMALL_COUNT):
        read_start = time.monotonic()
        try:
            read_file(f"{mount.path}/{prefix}/{index}")
        except OSError as error:
            log_event("read has failed:", error)
        durations.append(time.monotonic() - read_start)
        if time.monotonic() - start > 30:
            break
    log_event(f"{prefix}: {len(durations)} files in {sum(durations):.2f} s, the slowest in {max(durations):.2f} s; idle cores: {(read_idle_seconds() - initial_idle_seconds) / sum(durations):.1f}")
    return sum(durations)


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---"}, "--shards", "4")
    cluster.start_cluster()
    writer, fast = cluster.add_mount("tokyo"), cluster.add_mount("tokyo")
    for prefix, count, length in ("large", LARGE_COUNT, 48 << 20), ("idle", SMALL_COUNT, 1 << 20), ("busy", SMALL_COUNT, 1 << 20):
        os.mkdir(f"{writer.path}/{prefix}")
        for index in range(count):
            write_file(f"{writer.path}/{prefix}/{index}", generate_content(index, length))
    slow_mounts = [cluster.add_mount("tokyo") for _ in range(SLOW_COUNT)]
    for mount in slow_mounts:
        run_command("tc", "qdisc", "add", "dev", mount.link, "root", "tbf", "rate", f"{RATE_MBIT}mbit", "burst", "64k", "latency", "50ms")
    idle_seconds = measure_reads(fast, "idle")
    readers = [subprocess.Popen(["dd", f"if={mount.path}/large/{index}", "of=/dev/null", "bs=1M", "status=none"])
               for mount in ([] if IS_CONTROL else slow_mounts) for index in range(READER_COUNT)]
    try:
        time.sleep(6)
        busy_seconds, limit = measure_reads(fast, "busy"), 5 * idle_seconds + 2
        log_event("failed slow readers:", sum(reader.poll() not in (None, 0) for reader in readers), "nodes' peak memory:",
                  [next(line.split()[1] for line in open(f"/proc/{node.process.pid}/status") if "VmHWM" in line) for node in cluster.nodes.values()])
        report_result("seconds of the fast mount's reads", round(busy_seconds, 2), f"at most {limit:.2f}", busy_seconds <= limit)
    finally:
        for reader in readers:
            reader.kill()


run_reproduction(reproduce)
