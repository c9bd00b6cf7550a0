"""An SMB write changes bytes while another site has an exclusive lock on them.

smbd checks with F_GETLK and then writes. If another site owns the file, at least one round trip lies between
the two, and a lock that is granted meanwhile is ignored. Needs smbd, smbclient and samba-vfs-modules.

With --control the lock is granted before the SMB request is sent.
"""
import concurrent.futures
import fcntl
import os
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command
from smb2_client import SmbSession, start_samba_server

ROUND_COUNT = 5
# At the default round trip of 150 ms, F_GETLK reaches the owner after 75 ms, and the write after 225 ms.
LOCK_DELAY_SECONDS, LOCK_DURATION_SECONDS = 0.12, 1


def check_share(simulation):
    directory = simulation.get_mount_path("vancouver") / "shot"
    directory.mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    session, executor = SmbSession(start_samba_server(simulation, "tokyo")), concurrent.futures.ThreadPoolExecutor(1)

    def run_round(name, send_request):
        """Return the SMB result, and the bytes that the holder finds before it rolls back and unlocks."""
        (directory / name).write_bytes(b"old")
        handle, descriptor = session.open_file(f"shot/{name}"), os.open(directory / name, os.O_RDWR)
        if not IS_CONTROL:
            request = executor.submit(send_request, handle)
            time.sleep(LOCK_DELAY_SECONDS)
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"tmp", 0)
        if IS_CONTROL:
            request = executor.submit(send_request, handle)
        time.sleep(LOCK_DURATION_SECONDS)
        content = os.pread(descriptor, 3, 0)
        os.pwrite(descriptor, b"old", 0)
        os.close(descriptor)
        result = request.result()
        session.close_file(handle)
        return result, content

    results = [run_round(f"written-{index}", lambda handle: session.write_range(handle, 0, b"smb")) for index in range(ROUND_COUNT)]
    count = results.count(("SUCCESS", b"smb"))
    report_check(count == 0, f"SMB writes of {ROUND_COUNT} that replaced the holder's bytes under its lock", count, 0)
    results = [run_round(f"read-{index}", lambda handle: session.read_range(handle, 0, 3))[0] for index in range(ROUND_COUNT)]
    count = results.count(("SUCCESS", b"tmp"))
    report_check(count == 0, f"SMB reads of {ROUND_COUNT} that returned what the holder wrote under its lock", count, 0)


run_check(check_share)
