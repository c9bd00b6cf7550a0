"""One refused lock request makes every lock call and close of the file on that mount wait one round trip per held range.

A process at tokyo holds LOCK_COUNT record locks on a file that vancouver owns. One more request is refused in a cut. After the heal,
releaseUnconfirmedLocks sends an unlock for each gap between the held ranges, one after another, under the mutex of the file's lock table.
close(2) of any descriptor of the file needs that mutex. With --control no request is made in the cut.
"""
import errno
import fcntl
import os
import subprocess
import sys
import time

from leads_common import IS_CONTROL, SetupError, report_result, run_roamfs, run_scenario, write_file

LOCK_COUNT, MAX_CALL_DURATION_S = 150, 10
READER_SOURCE = """
import sys, time
sys.stdin.readline()
durations = []
for _ in range(40):
    start_time = time.monotonic()
    open(sys.argv[1], "rb").close()
    durations.append(time.monotonic() - start_time)
    time.sleep(0.1)
print(max(durations))
"""


def check_close_duration(simulation):
    owner_path, remote_path = (f"{simulation.get_mount(name)}/records" for name in ("vancouver-1", "tokyo-1"))
    write_file(owner_path, bytes(4096))
    run_roamfs("hold", owner_path, "--at", "vancouver")
    reader = subprocess.Popen([sys.executable, "-c", READER_SOURCE, remote_path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    descriptor = os.open(remote_path, os.O_RDWR)
    for index in range(LOCK_COUNT):
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 8, index * 16)
    simulation.run_command("link", "vancouver", "tokyo", "--down")
    if IS_CONTROL:
        time.sleep(4)
    else:
        try:
            fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 8, LOCK_COUNT * 16)
            raise SetupError("the lock request in the cut was not refused")
        except OSError as error:
            if error.errno != errno.EHOSTUNREACH:
                raise
    simulation.run_command("heal")
    time.sleep(1.5)
    duration = float(reader.communicate("\n", timeout=120)[0])
    os.close(descriptor)
    report_result(duration < MAX_CALL_DURATION_S, "longest read-only open and close by another process after the heal", f"{duration:.1f} s", f"below {MAX_CALL_DURATION_S} s")


run_scenario(check_close_duration, "--sites", 2, "--shards", 4)
