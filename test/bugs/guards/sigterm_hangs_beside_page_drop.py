"""After SIGTERM, a mount never exits, and the processes that have files open on it hang, also after SIGKILL.

Processes of two mounts of one site store into mappings, while others truncate the same files. There is no fault. Serve stops reading requests and
waits for its handlers, but a handler waits for a page drop, which needs the reply to an unread request.
The race is statistical. With --control, the storing processes of the stopping mount end before the signal.
"""
import signal
import subprocess
import sys
import time

from guards_common import *

ROUND_COUNT, FILE_COUNT, EXIT_TIMEOUT_SECONDS = 30, 4, 30
WORKER_SOURCE = """
import itertools, mmap, os, sys, time
descriptor = os.open(sys.argv[2], os.O_RDWR)
mapping = mmap.mmap(descriptor, 1 << 19) if sys.argv[1] == "store" else None
for count in itertools.count():
    try:
        if mapping:
            mapping[count * 4099 % len(mapping)] = count % 256
        else:
            os.ftruncate(descriptor, (1 << 20) + count)
    except InterruptedError:
        pass
    time.sleep(0.001)
"""


def test_sigterm(simulation):
    for index in range(ROUND_COUNT):
        mount_point = simulation.start_mount(f"mount{index}", "vancouver")
        mount, paths = simulation.mount_processes[-1][0], [f"{mount_point}/cache-{index}-{number}" for number in range(FILE_COUNT)]
        for path in paths:
            write_file(path, b"x" * (1 << 20))
        workers = [subprocess.Popen([sys.executable, "-c", WORKER_SOURCE, role, path], stderr=subprocess.DEVNULL)
                   for prefix in (mount_point, simulation.get_mount_point("vancouver-1"))
                   for role in ("store", "truncate") for path in (name.replace(mount_point, prefix) for name in paths)]
        time.sleep(1)
        for storer in workers[:FILE_COUNT] if IS_CONTROL else []:
            storer.kill()
            storer.wait()
        mount.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            mount.wait(5)
        for worker in workers:
            worker.kill()
        with contextlib.suppress(subprocess.TimeoutExpired):
            mount.wait(EXIT_TIMEOUT_SECONDS)
        status = mount.poll()
        report_result(status is not None, f"exit status of mount {index}", status, "an exit")
        if status is None:
            print("processes that have survived SIGKILL:", sum(worker.poll() is None for worker in workers))
            mount.send_signal(signal.SIGQUIT)
            mount.wait()
            if "--stacks" in sys.argv:
                print(read_file(f"{simulation.directory}/mount{index}.log").decode())
        for worker in workers:
            worker.wait()
        if status is None:
            return


run_test(test_sigterm, "--sites", "1")
