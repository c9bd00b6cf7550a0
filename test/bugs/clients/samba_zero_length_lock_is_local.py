"""An SMB lock of length 0 inside another site's exclusive range succeeds. --control uses one server, which refuses it."""
from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, SmbSession, start_samba_server

FLAGS = LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY


def check_locks(simulation):
    port = start_samba_server(simulation, "vancouver")
    first, second = SmbSession(port), SmbSession(port if IS_CONTROL else start_samba_server(simulation, "tokyo"))
    for name, held, requested in (("a", (0, 10), (5, 0)), ("b", (5, 0), (0, 10))):
        (simulation.get_mount_path("vancouver") / name).write_bytes(bytes(10))
        require_condition(first.lock_range(first.open_file(name), *held, FLAGS) == "SUCCESS", f"the lock {held} failed")
        status = second.lock_range(second.open_file(name), *requested, FLAGS)
        report_check(status != "SUCCESS", f"lock (offset, length) {requested} while {held} is held", status, "LOCK_NOT_GRANTED")


run_check(check_locks)
