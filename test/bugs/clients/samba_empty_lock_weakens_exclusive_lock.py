"""After a shared SMB lock of length 0, the same handle's exclusive lock at that offset is only shared at other sites.

There is no fault. --control leaves the lock of length 0 out.
"""
from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, LOCK_SHARED, LOCK_UNLOCK, SmbSession, start_samba_server

SHARED, EXCLUSIVE = LOCK_SHARED | LOCK_FAIL_IMMEDIATELY, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY


def check_locks(simulation):
    first, second = (SmbSession(start_samba_server(simulation, site)) for site in ("vancouver", "tokyo"))
    for name in "held", "released":
        (simulation.get_mount_path("vancouver") / name).write_bytes(bytes(10))
        handle, other_handle = first.open_file(name), second.open_file(name)
        require_condition(IS_CONTROL or first.lock_range(handle, 5, 0, SHARED) == "SUCCESS", "the lock (5, 0) failed")
        require_condition(first.lock_range(handle, 5, 1, EXCLUSIVE) == "SUCCESS", "the lock (5, 1) failed")
        if name == "released" and not IS_CONTROL:
            require_condition(first.lock_range(handle, 5, 0, LOCK_UNLOCK) == "SUCCESS", "the unlock of (5, 0) failed")
        for operation, status in ("read", second.read_range(other_handle, 5, 1)[0]), ("shared lock", second.lock_range(other_handle, 5, 1, SHARED)):
            report_check(status != "SUCCESS", f"tokyo's {operation} of the exclusively locked byte (empty lock {name})", status, "a conflict")


run_check(check_locks)
