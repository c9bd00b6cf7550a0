#!/usr/bin/env python3
"""On a single mount without a fault, an append after fchmod, futimens or link of a mapped file gets a position above 2^61 (X1, X10).

Under a finite RLIMIT_FSIZE, SIGXFSZ kills the process instead. With --control, the attributes are not changed.
With --truncate, the file is shortened before the change.
"""
import subprocess, sys
from history_common import report_result, run_reproduction

APPENDER_SOURCE = """
import mmap, os, resource, signal, sys
path, change, limit, *options = sys.argv[1:]
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_FSIZE, (int(limit), -1))
with open(path, "a+b", buffering=0) as file:
    file.write(b"a" * 10000)
    with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        mapping[0]
    if "--truncate" in options:
        file.write(b"a"), file.truncate(10000)
    {"none": int, "fchmod": lambda: os.fchmod(file.fileno(), 0o600), "futimens": lambda: os.utime(file.fileno()), "link": lambda: os.link(path, path + ".link")}[change]()
    file.write(b"bc")
    print(file.tell())
"""


def check_promise(simulation, is_control):
    results = []
    for change in ("fchmod", "futimens", "link"):
        for limit in (-1, 1 << 30):
            path = f"{simulation.get_mount_point('vancouver-1')}/{change}{limit}"
            result = subprocess.run([sys.executable, "-c", APPENDER_SOURCE, path, "none" if is_control else change, str(limit), *sys.argv[1:]], capture_output=True, text=True, timeout=30)
            results.append(report_result(f"exit status and position after {change} with RLIMIT_FSIZE {limit}", (result.returncode, result.stdout.strip()), (0, "10002")))
    return all(results)


run_reproduction(check_promise, node_counts=(3,), mounts_per_site=1, shard_count=2)
