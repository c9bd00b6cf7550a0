"""If one SMB connection has shared locks on the same bytes through two handles, only the first has an fcntl lock.

Its close lets another site lock and write under the second lock. After both unlock, the fcntl lock stays.
There is no fault and no race. With --control, the handles belong to two connections.
"""
import random

from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import ACCESS_READ, ACCESS_READ_WRITE, LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, LOCK_SHARED, LOCK_UNLOCK, SmbSession, start_samba_server

REQUEST_COUNT = 600
LOCK_KINDS = (LOCK_SHARED, LOCK_SHARED, LOCK_EXCLUSIVE)


def check_random_locks(simulation, local, remote):
    """Compare the requests of three handles at two sites with the rules of SMB."""
    (simulation.get_mount_path("vancouver") / "random").touch()
    handles = [(session, session.open_file("random", access)) for session, access in
               ((local, ACCESS_READ_WRITE), (local, ACCESS_READ), (remote, ACCESS_READ_WRITE))]
    generator, held, mismatches = random.Random(1), [], []
    for step in range(REQUEST_COUNT):
        if held and generator.random() < 0.4:
            released = generator.choice(held)[:3]
            held.remove(next(lock for lock in held if lock[:3] == released))  # Of equal ranges, the oldest is released.
            (index, start, length), flags, expected = released, LOCK_UNLOCK, "SUCCESS"
        else:
            index, start, length, kind = generator.randrange(3), generator.randrange(8), generator.randint(1, 4), generator.choice(LOCK_KINDS)
            has_conflict = any(other_start < start + length and start < other_start + other_length
                               and (kind == LOCK_EXCLUSIVE or other_kind == LOCK_EXCLUSIVE and other_index != index)
                               for other_index, other_start, other_length, other_kind in held)
            flags, expected = kind | LOCK_FAIL_IMMEDIATELY, "LOCK_NOT_GRANTED" if has_conflict else "SUCCESS"
            held += [] if has_conflict else [(index, start, length, kind)]
        session, handle = handles[index]
        if (status := session.lock_range(handle, start, length, flags)) != expected:
            mismatches.append((step, status))
    report_check(not mismatches, f"first wrong answers to {REQUEST_COUNT} random requests", mismatches[:3], [])


def check_locks(simulation):
    port = start_samba_server(simulation, "tokyo")
    first, remote = SmbSession(port), SmbSession(start_samba_server(simulation, "vancouver"))
    second = SmbSession(port) if IS_CONTROL else first

    def lock_twice(path):
        (simulation.get_mount_path("vancouver") / path).write_text("old")
        handles = [session.open_file(path) for session in (first, second, remote)]
        for session, handle in zip((first, second), handles):
            require_condition(session.lock_range(handle, 0, 3, LOCK_SHARED | LOCK_FAIL_IMMEDIATELY) == "SUCCESS", "a shared lock failed")
        return handles

    first_handle, second_handle, remote_handle = lock_twice("closed")
    first.close_file(first_handle)
    status = remote.lock_range(remote_handle, 0, 3, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY)
    report_check(status == "LOCK_NOT_GRANTED", "exclusive lock at another site during a shared lock", status, "LOCK_NOT_GRANTED")
    remote.write_range(remote_handle, 0, b"new")
    remote.close_file(remote_handle)
    result = second.read_range(second_handle, 0, 3)
    report_check(result == ("SUCCESS", b"old"), "read under the shared lock", result, ("SUCCESS", b"old"))

    first_handle, second_handle, remote_handle = lock_twice("unlocked")
    statuses = [first.lock_range(first_handle, 0, 3, LOCK_UNLOCK), second.lock_range(second_handle, 0, 3, LOCK_UNLOCK)]
    status = remote.lock_range(remote_handle, 0, 3, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY)
    report_check(status == "SUCCESS", f"exclusive lock at another site after the unlocks {statuses}", status, "SUCCESS")
    if not IS_CONTROL:
        simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "6ms")
        check_random_locks(simulation, first, remote)


run_check(check_locks)
