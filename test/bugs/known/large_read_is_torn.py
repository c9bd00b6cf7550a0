"""One read of 8 MiB, which the kernel splits into requests of 1 MiB, returns bytes from before and after another mount's write.

Control: the calls have 1 MiB less one page, and so take one request.
"""
from known_common import *

LENGTH, DURATION = ((1 << 20) - PAGE_SIZE, 3) if IS_CONTROL else (8 << 20, 30)


def check_reads(cluster):
    cluster.start_sites("--mounts-per-site", "2", rtt="10ms")
    name = cluster.create_file("frame", bytes(LENGTH))
    writer, reader = os.open(cluster.get_path("vancouver-2", name), os.O_WRONLY), os.open(cluster.get_path("vancouver-1", name), os.O_RDONLY)
    deadline, version, version_count = time.monotonic() + DURATION, 0, 1
    while version_count == 1 and time.monotonic() < deadline:
        version = (version + 1) % 256
        write = start_call(os.pwrite, writer, bytes([version]) * LENGTH, 0)
        while not write.done():
            version_count = max(version_count, len(set(os.pread(reader, LENGTH, 0)[::PAGE_SIZE])))
        assert write.result() == LENGTH, "a write failed"
    report_result(version_count == 1, "versions in one read", version_count, 1)


run_check(check_reads)
