"""With the page limit of Linux 6.12, one preadv of 1,024 short segments returns bytes from before and after another mount's write.

The kernel splits it into requests of 256 segments. A mount namespace shows the mounts a limit that they cannot raise.
Control: the calls have 256 segments, and so take one request.
"""
import ctypes, subprocess, tempfile
from known_common import *

LIMIT_PATH, SEGMENT_LENGTH, DURATION, CLONE_NEWNS = "/proc/sys/fs/fuse/max_pages_limit", 8, 6, 0x20000
SEGMENT_COUNT = 256 if IS_CONTROL else 1024


def check_reads(cluster):
    cluster.start_sites("--mounts-per-site", "2", rtt="10ms")
    length = SEGMENT_COUNT * SEGMENT_LENGTH
    name = cluster.create_file("frame", bytes(length))
    writer, reader = os.open(cluster.get_path("vancouver-2", name), os.O_WRONLY), os.open(cluster.get_path("vancouver-1", name), os.O_RDONLY)
    segments = [bytearray(SEGMENT_LENGTH) for _ in range(SEGMENT_COUNT)]
    deadline, version, version_count = time.monotonic() + DURATION, 0, 1
    while version_count == 1 and time.monotonic() < deadline:
        version = (version + 1) % 256
        write = start_call(os.pwrite, writer, bytes([version]) * length, 0)
        while not write.done():
            version_count = max(version_count, len(set(read_segments(reader, segments))))
        assert write.result() == length, "a write failed"
    report_result(version_count == 1, "versions in one read", version_count, 1)


def read_segments(descriptor, segments):
    length = os.preadv(descriptor, segments, 0)
    return b"".join(segments)[:length]


def fix_page_limit():
    assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "unshare failed"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    with tempfile.NamedTemporaryFile("w") as limit_file:
        print(256, file=limit_file, flush=True)
        subprocess.run(["mount", "--bind", "--read-only", limit_file.name, LIMIT_PATH], check=True)


if os.path.exists(LIMIT_PATH):
    fix_page_limit()
run_check(check_reads)
