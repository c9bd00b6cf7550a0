"""An SMB flush whose fsync is refused in a cut never gets a reply, not after the heal either.

The mount returns EHOSTUNREACH after 3 s. With the `vfs objects` of docs/samba.md, smbd 4.17 drops that error, and leaves
the request pending. Needs smbd, smbclient and samba-vfs-modules. --long waits 5 minutes after the heal instead of 15 s.

With --control the same cut is made, but the share has no `vfs objects`.
"""
import concurrent.futures
import os
import signal
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import SmbSession, start_samba_server

CUT_SECONDS, WAIT_SECONDS = 8, 300 if "--long" in sys.argv else 15


def check_share(simulation):
    directory = simulation.get_mount_path("vancouver") / "shot"
    directory.mkdir()
    (directory / "scene").write_text("old")
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    port = start_samba_server(simulation, "tokyo")
    if IS_CONTROL:
        state_directory = simulation.work_directory / "samba-tokyo"
        with open(state_directory / "smb.conf", "a") as settings:
            settings.write("[studio]\nvfs objects =\n")
        os.kill(int((state_directory / "smbd.pid").read_text()), signal.SIGHUP)
        time.sleep(1)
    session = SmbSession(port)
    session.connection.settimeout(None)
    handle = session.open_file("shot/scene")
    require_condition(session.write_range(handle, 0, b"new") == "SUCCESS", "the write failed")
    simulation.run_sim("partition", "vancouver", "tokyo")
    flush = concurrent.futures.ThreadPoolExecutor(1).submit(session.flush_file, handle)

    def get_status(timeout):
        return flush.result() if concurrent.futures.wait([flush], timeout).done else "no reply"

    status = get_status(CUT_SECONDS)
    report_check(status not in ("no reply", "SUCCESS"), f"SMB flush within {CUT_SECONDS} s of the cut", status, "an error")
    simulation.run_sim("heal")
    status = get_status(WAIT_SECONDS)
    report_check(status != "no reply", f"the same flush {WAIT_SECONDS} s after the heal", status, "a reply")


run_check(check_share)
