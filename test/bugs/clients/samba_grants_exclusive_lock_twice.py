"""SMB clients at two sites both get an exclusive lock on the same bytes, with the settings of docs/samba.md.

smbd turns an exclusive lock on a read-only handle into F_RDLCK, and sends no fcntl lock for an offset from 2^63 on.
Needs smbd and smbclient.

With --control both clients use the same Samba server.
"""
from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import (ACCESS_READ, ACCESS_READ_WRITE, FILE_OPEN_IF, LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, LOCK_SHARED, LOCK_UNLOCK,
                         SmbSession, start_samba_server)

CASES = [
    ("writable handles", "plain", ACCESS_READ_WRITE, 0),
    ("read-only handles", "read-only", ACCESS_READ, 0),
    ("offset 2^63", "high", ACCESS_READ_WRITE, 1 << 63),
]


def check_shares(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "40ms")
    port = start_samba_server(simulation, "vancouver")
    sessions = [SmbSession(port), SmbSession(port if IS_CONTROL else start_samba_server(simulation, "tokyo"))]
    for description, path, access, offset in CASES:
        (simulation.get_mount_path("vancouver") / path).write_text("content")
        handles = [session.open_file(path, access, FILE_OPEN_IF) for session in sessions]
        first, second = (session.lock_range(handle, offset, 7, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY) for session, handle in zip(sessions, handles))
        if offset >= 1 << 63 and first == second == "INVALID_LOCK_RANGE":
            continue  # No fcntl lock can represent it, so neither client gets it.
        require_condition(first == "SUCCESS", f"the first lock returned {first}")
        report_check(second == "LOCK_NOT_GRANTED", f"second exclusive lock with {description}", second, "LOCK_NOT_GRANTED")
        if offset == 0:
            statuses = [session.read_range(handle, 0, 7)[0] for session, handle in zip(sessions, handles)]
            report_check(statuses == ["SUCCESS", "FILE_LOCK_CONFLICT"], f"reads of both with {description}", statuses, ["SUCCESS", "FILE_LOCK_CONFLICT"])
            statuses = [sessions[0].lock_range(handles[0], 0, 7, LOCK_UNLOCK)]
            statuses += [session.lock_range(handle, 0, 7, LOCK_SHARED | LOCK_FAIL_IMMEDIATELY) for session, handle in zip(sessions, handles)]
            report_check(set(statuses) == {"SUCCESS"}, f"unlock and two shared locks with {description}", statuses, "SUCCESS")


run_check(check_shares)
