"""Share modes between two Samba servers give the answers of one server, and have no effect on locks, moves or closes.

--control connects both clients to one server.
"""
import fcntl
import itertools
import time

from clients_common import IS_CONTROL, SmbSession, check_equal, get_outcome, require_condition, run_check, start_samba

READ, WRITE, DELETE, READ_ATTRIBUTES = 1, 2, 0x10000, 0x80
SHARE_READ, SHARE_ALL, OVERWRITE_IF, DELETE_ON_CLOSE = 1, 7, 5, 0x1000
MODES = [(READ, 7), (READ, 1), (READ, 3), (READ, 0), (WRITE, 7), (WRITE, 2), (READ | WRITE, 1), (READ | WRITE, 3), (DELETE, 7), (DELETE, 3),
         (READ | WRITE | DELETE, 0), (READ_ATTRIBUTES, 0)]


def open_file(session, *arguments):
    status, handle = session.create_file(*arguments)
    require_condition(status == "SUCCESS", f"the open with {arguments} returned {status}")
    return handle


def try_open(session, *arguments):
    status, handle = session.create_file(*arguments)
    return session.close_file(handle) if status == "SUCCESS" else status


def predict_status(held, requested):
    """Return the status that MS-FSA 2.1.5.1.2.2 gives for two pairs of an access mask and a share mode."""
    held_bits, requested_bits = (access & (READ | WRITE) | bool(access & DELETE) << 2 for access, _ in (held, requested))
    has_conflict = held_bits and requested_bits and (held_bits & ~requested[1] or requested_bits & ~held[1])
    return "SHARING_VIOLATION" if has_conflict else "SUCCESS"


def check_share_modes(simulation):
    roots = [simulation.get_mount_path(name) for name in ("vancouver-1", "tokyo-1")]
    ports = [start_samba(simulation, root.name, root) for root in roots]
    first, second = SmbSession(ports[0]), SmbSession(ports[0 if IS_CONTROL else 1])
    for name in "matrix", "scene":
        (roots[0] / name).write_text("version 1")
    differences = []
    for (holder, requester), held in itertools.product(((first, second), (second, first)), MODES):
        handle = open_file(holder, "matrix", *held)
        differences += [(held, mode, status) for mode in MODES if (status := try_open(requester, "matrix", *mode)) != predict_status(held, mode)]
        holder.close_file(handle)
    check_equal("pairs of modes with another status than at one server", differences, [])

    handle = open_file(first, "scene", READ | WRITE, SHARE_READ)
    check_equal("overwrite", try_open(second, "scene", WRITE, SHARE_ALL, OVERWRITE_IF), "SHARING_VIOLATION")
    check_equal("deletion", try_open(second, "scene", DELETE, SHARE_ALL, SmbSession.FILE_OPEN, DELETE_ON_CLOSE), "SHARING_VIOLATION")
    check_equal("content after both", get_outcome((roots[1] / "scene").read_text), "version 1")
    for function in fcntl.flock, fcntl.lockf:
        with open(roots[1] / "scene", "a+b") as file:
            check_equal(f"exclusive {function.__name__} of the whole file", get_outcome(function, file, fcntl.LOCK_EX | fcntl.LOCK_NB), None)
    simulation.hold_tree(roots[0] / "scene", "tokyo")
    check_equal("open for writing after a move", try_open(second, "scene", WRITE, SHARE_ALL), "SHARING_VIOLATION")
    check_equal("holder's write after the move", first.write_range(handle, 0, b"version 2"), "SUCCESS")
    if IS_CONTROL:
        return

    reader = open_file(first, "matrix", READ, SHARE_READ)
    simulation.hold_tree(roots[0] / "matrix", "tokyo")
    simulation.hold_tree(roots[0], "tokyo")
    time.sleep(2)
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(5)
    check_equal("close of a reader in a cut", first.close_file(reader), "SUCCESS")
    successor = open_file(second, "scene", READ | WRITE, SHARE_READ)
    check_equal("owner's save in the cut", (second.write_range(successor, 0, b"version 3"), second.close_file(successor)), ("SUCCESS",) * 2)
    simulation.run_sim("heal")
    time.sleep(5)
    status = first.write_range(handle, 0, b"version 4")
    check_equal(f"write under the lost share mode fails ({status})", status != "SUCCESS", True)
    first.close_file(handle)
    check_equal("content after the heal", (roots[0] / "scene").read_text(), "version 3")


run_check(check_share_modes)
