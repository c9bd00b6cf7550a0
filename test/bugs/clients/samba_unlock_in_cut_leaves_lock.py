"""An SMB unlock in a cut reports success, and after the heal the range stays locked at all other sites.

The mount refuses F_UNLCK, and repeats a failed unlock only if it came from a close. smbd ignores the error and forgets
the lock, so its client cannot unlock again. Needs smbd, smbclient and samba-vfs-modules.

With --control the unlock is sent after the heal.
"""
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, LOCK_UNLOCK, SmbSession, start_samba_server

CUT_SECONDS, WAIT_SECONDS = 6, 25


def check_shares(simulation):
    directory = simulation.get_mount_path("vancouver") / "shot"
    directory.mkdir()
    (directory / "database").write_text("content")
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    holder, other = (SmbSession(start_samba_server(simulation, site)) for site in ("tokyo", "vancouver"))
    handle = holder.open_file("shot/database")
    require_condition(holder.lock_range(handle, 0, 7, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY) == "SUCCESS", "the lock failed")
    simulation.run_sim("partition", "vancouver", "tokyo")
    if not IS_CONTROL:
        unlock_status = holder.lock_range(handle, 0, 7, LOCK_UNLOCK)
    time.sleep(CUT_SECONDS)
    simulation.run_sim("heal")
    time.sleep(5)
    if IS_CONTROL or unlock_status != "SUCCESS":
        unlock_status = holder.lock_range(handle, 0, 7, LOCK_UNLOCK)
    require_condition(unlock_status == "SUCCESS", f"the unlock returned {unlock_status}")
    deadline, other_handle = time.monotonic() + WAIT_SECONDS, other.open_file("shot/database")
    while (status := other.lock_range(other_handle, 0, 7, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY)) != "SUCCESS" and time.monotonic() < deadline:
        time.sleep(1)
    report_check(status == "SUCCESS", "another site's lock after the successful unlock and the heal", status, "SUCCESS")
    status = other.read_range(other_handle, 0, 7)[0]
    report_check(status == "SUCCESS", "another site's read", status, "SUCCESS")


run_check(check_shares)
