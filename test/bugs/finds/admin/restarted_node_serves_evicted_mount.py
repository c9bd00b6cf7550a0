#!/usr/bin/env python3
"""A node that was down during an eviction serves file data to the evicted mount from its start until it has the new site map.

The evicted mount has descriptors of sealed files that it has never read. The script pauses the site's other nodes at that start.

Expected: each read fails, because such a node "answers a mount certificate only with the status" (docs/clients.md).

--control kills the node after the eviction. --no-pause omits the pause.
"""
from admin_common import *

FILE_BYTES, PEER_NAMES = 5 << 20, () if "--no-pause" in sys.argv else ("vancouver-1", "vancouver-2")


def test(simulation):
    library, content = f"{simulation.get_mount_point('vancouver-1')}/library", os.urandom(FILE_BYTES)
    make_directory(library)
    for name in ("first", "second"):
        write_file(f"{library}/{name}", content)
    simulation.run_roamfs("seal", library, check=True)
    evicted_mount = simulation.start_mount("stolen", "vancouver")
    with open(f"{evicted_mount}/library/first", "rb") as first, open(f"{evicted_mount}/library/second", "rb") as second:
        def read_range(file):
            try:
                return "the file's bytes" if os.pread(file.fileno(), 4096, 4 << 20) == content[4 << 20:][:4096] else "other bytes"
            except OSError as error:
                return errno.errorcode[error.errno]

        time.sleep(1)
        if not IS_CONTROL:
            simulation.run_sim("node", "kill", "vancouver-3")
        time.sleep(3)
        simulation.run_roamfs("evict", "stolen", *simulation.admin_flags, check=True)
        time.sleep(2)
        if IS_CONTROL:
            simulation.run_sim("node", "kill", "vancouver-3")
        require_condition(read_range(first) == "EHOSTUNREACH", "the eviction has no effect")
        for name in PEER_NAMES:
            simulation.run_sim("node", "pause", name)
        starter = subprocess.Popen([simulation.program, "sim", "node", "start", "vancouver-3", "--dir", simulation.state_directory])
        deadline = time.monotonic() + 8
        while (outcome := read_range(second)) == "EHOSTUNREACH" and time.monotonic() < deadline:
            time.sleep(0.01)
        for name in PEER_NAMES:
            simulation.run_sim("node", "resume", name)
        starter.wait()
    report_result(outcome == "EHOSTUNREACH", "first read of a file by the evicted mount", outcome, "EHOSTUNREACH")


run_test(test, "--sites", "1")
