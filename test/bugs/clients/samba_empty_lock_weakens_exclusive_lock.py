"""If a handle has an SMB lock of length 0 and another lock at that offset, the exclusive one of them is only shared at other sites.

There is no fault. --control takes only the exclusive lock.
"""
from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, LOCK_SHARED, LOCK_UNLOCK, SmbSession, start_samba_server

SHARED, EXCLUSIVE = LOCK_SHARED | LOCK_FAIL_IMMEDIATELY, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY
# Each case has the exclusive range that stays, and the requests (offset, length, flags) before and after that lock.
CASES = {
    "held": ((5, 1), [(5, 0, SHARED)], []),
    "released": ((5, 1), [(5, 0, SHARED)], [(5, 0, LOCK_UNLOCK)]),
    "exclusive and released": ((5, 3), [(5, 0, EXCLUSIVE)], [(5, 0, LOCK_UNLOCK)]),
    "rejected": ((2, 6), [], [(5, 0, EXCLUSIVE)]),
    "after a shared range": ((5, 0), [(5, 3, SHARED)], []),
    "outlasting a range": ((5, 0), [(5, 3, EXCLUSIVE)], [(5, 3, LOCK_UNLOCK)]),
}


def check_locks(simulation):
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "4ms")
    first, second = (SmbSession(start_samba_server(simulation, site)) for site in ("vancouver", "tokyo"))
    for name, (exclusive_range, before, after) in CASES.items():
        (simulation.get_mount_path("vancouver") / name).write_bytes(bytes(10))
        handle, other_handle = first.open_file(name), second.open_file(name)
        requests = [(*exclusive_range, EXCLUSIVE)] if IS_CONTROL else [*before, (*exclusive_range, EXCLUSIVE), *after]
        for request in requests:
            status = first.lock_range(handle, *request)
            require_condition((status == "SUCCESS") != (name == "rejected" and request in after), f"{request} returned {status} (empty lock {name})")
        for operation, status in ("read", second.read_range(other_handle, 5, 1)[0]), ("shared lock", second.lock_range(other_handle, 5, 1, SHARED)):
            report_check(status != "SUCCESS", f"tokyo's {operation} of the exclusively locked byte (empty lock {name})", status, "a conflict")
        second.lock_range(other_handle, 5, 1, LOCK_UNLOCK)
        for offset, length, _ in requests:
            first.lock_range(handle, offset, length, LOCK_UNLOCK)
        status = second.lock_range(other_handle, 0, 10, EXCLUSIVE)
        report_check(status == "SUCCESS", f"tokyo's lock after all unlocks (empty lock {name})", status, "SUCCESS")


run_check(check_locks)
