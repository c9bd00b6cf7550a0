"""In a cut, an SMB query for one unreachable name in another letter case closes the connection, which ends its locks on the site's own files.

The directory has two entries. With --control, the query has the stored letter case, and gives HOST_UNREACHABLE.
"""
import fcntl
import struct
import time

from clients_common import IS_CONTROL, SmbSession, check_equal, get_outcome, require_condition, run_check, start_samba

SMB_LOCK, SMB_QUERY_DIRECTORY, ACCESS_READ, DIRECTORY_FILE, LOCK_EXCLUSIVE_IMMEDIATELY = 10, 14, 0x120089, 1, 18
SmbSession.STATUS_NAMES[0xC000023D] = "HOST_UNREACHABLE"


def query_name(session, directory, name):
    """Send the request of Windows' FindFirstFile for one name, and return the name of the NT status."""
    status, handle = session.create_file(directory, ACCESS_READ, options=DIRECTORY_FILE)
    require_condition(status == "SUCCESS", f"CREATE of {directory} returned {status}")
    mask = name.encode("utf-16-le")
    try:
        return session.send_request(SMB_QUERY_DIRECTORY, struct.pack("<HBBI16sHHI", 33, 37, 0, 0, handle, 96, len(mask), 65536) + mask)[0]
    except (struct.error, ConnectionError):
        return "connection closed"


def check_name_query(simulation):
    root = simulation.get_mount_path("tokyo-1")
    (root / "shot").mkdir()
    for name in "scene.ma", "texture.exr":
        (root / "shot" / name).write_text("content")
    simulation.hold_tree(root / "shot", "tokyo")
    simulation.hold_tree(root / "shot/texture.exr", "vancouver")
    session = SmbSession(start_samba(simulation, "tokyo", root))
    queried_name = "texture.exr" if IS_CONTROL else "Texture.EXR"
    require_condition(query_name(session, "shot", queried_name) == "SUCCESS", "the query fails before the cut")
    _, handle = session.create_file("shot/scene.ma")
    status, _ = session.send_request(SMB_LOCK, struct.pack("<HHI16sQQII", 48, 1, 0, handle, 0, 1, LOCK_EXCLUSIVE_IMMEDIATELY, 0))
    require_condition(status == "SUCCESS", f"LOCK returned {status}")
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(6)
    check_equal(f"query for {queried_name}", query_name(session, "shot", queried_name), "HOST_UNREACHABLE")
    time.sleep(1)
    with open(root / "shot/scene.ma", "r+b") as file:
        check_equal("competing lock on the site's own file", get_outcome(fcntl.lockf, file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1) or "granted", "EAGAIN")
    simulation.run_sim("heal")


run_check(check_name_query, timeout_seconds=110)
