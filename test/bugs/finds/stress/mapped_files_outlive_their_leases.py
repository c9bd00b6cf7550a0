#!/usr/bin/env python3
"""No cached page of a mapping may outlast the close of another site's write to it (P2), whatever the number of pages and files.

A mount at tokyo maps and reads --size-gib in --file-count sparse files. After a cut or a pause of that mount, vancouver overwrites
SAMPLE_COUNT of the pages that are still cached. The script prints how long before each close its page was dropped.
"""
import concurrent.futures
import mmap
import os
import signal
import subprocess
import sys
import time

from large_mapping_serves_stale_bytes import MADV_POPULATE_READ, is_page_cached, libc, write_samples
from stress_common import Cluster, log_message, parse_arguments, report_result

SAMPLE_COUNT = 32
PART_BYTES = 8 << 20


def add_arguments(parser):
    parser.add_argument("--size-gib", type=int, default=12)
    parser.add_argument("--file-count", type=int, default=2000)
    parser.add_argument("--fault", choices=("cut", "pause"), default="cut")
    parser.add_argument("--busy-process-count", type=int, default=0)


def create_sparse_file(path, size):
    with open(path, "wb") as file:
        file.truncate(size)


def map_file(path, size):
    with open(path, "rb") as file:
        return libc.mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file.fileno(), 0)


def overwrite_page(path, offset):
    write_samples(path, [offset], b"new")
    return time.monotonic()


def measure_margins(executor, samples):
    """Returns, for each sample, the time from the last sight of its page to the end of the writer's close."""
    closes = [executor.submit(overwrite_page, path, offset) for path, offset, _ in samples]
    seen_at, deadline = [time.monotonic()] * len(samples), time.monotonic() + 8
    while (now := time.monotonic()) < deadline:
        seen_at = [now if is_page_cached(address) else previous for previous, (_, _, address) in zip(seen_at, samples)]
        time.sleep(0.01)
    return [close.result() - last for close, last in zip(closes, seen_at)]


def main():
    arguments = parse_arguments(__doc__, add_arguments)
    total_bytes = 256 << 20 if arguments.control else arguments.size_gib << 30
    size = total_bytes // arguments.file_count // mmap.PAGESIZE * mmap.PAGESIZE
    with Cluster("--sites", 2, timeout=300) as cluster, concurrent.futures.ThreadPoolExecutor(SAMPLE_COUNT) as executor:
        writer_root, reader_root = (cluster.get_mount_path(name) for name in ("vancouver-1", "tokyo-1"))
        os.mkdir(writer_root + "/shot")
        subprocess.run([os.environ["ROAMFS"], "hold", writer_root + "/shot", "--at", "vancouver"], check=True, capture_output=True)
        names = [f"/shot/{index}" for index in range(arguments.file_count)]
        list(executor.map(lambda name: create_sparse_file(writer_root + name, size), names))
        time.sleep(6)  # The mount caches no pages of a file that has just changed.
        addresses = list(executor.map(lambda name: map_file(reader_root + name, size), names))
        parts = [(name, offset, address + offset) for name, address in zip(names, addresses) for offset in range(0, size, PART_BYTES)]
        start = time.monotonic()
        results = executor.map(lambda part: libc.madvise(part[2], min(PART_BYTES, size - part[1]), MADV_POPULATE_READ), parts)
        assert set(results) == {0}, "madvise(MADV_POPULATE_READ) has failed"
        cached = [(writer_root + name, offset, address) for name, offset, address in parts if is_page_cached(address)]
        log_message(f"the reads took {time.monotonic() - start:.1f} s, and {len(cached)} of {len(parts)} parts are cached")
        samples = cached[::-max(len(cached) // SAMPLE_COUNT, 1)][:SAMPLE_COUNT]
        mount_process = cluster.get_processes()["mount-tokyo-1"]["pid"]
        busy_processes = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(arguments.busy_process_count)]
        try:
            if arguments.fault == "cut":
                cluster.run_sim("partition", "vancouver", "tokyo")
            else:
                os.kill(mount_process, signal.SIGSTOP)
            margins = measure_margins(executor, samples)
        finally:
            os.kill(mount_process, signal.SIGCONT)
            for process in busy_processes:
                process.kill()
    log_message(f"the pages were dropped {min(margins):.2f} to {max(margins):.2f} s before their closes")
    report_result([f"a page was cached {-min(margins):.2f} s after the other site's close had returned"] if min(margins) < 0 else [])


if __name__ == "__main__":
    main()
