"""An SMB session serves the old tree for good after a seal and unseal of the share's directory, although the mount shows the whole file system.

With --ancestor, the commands apply to the share's parent. With --control, they apply to a directory inside the share.
"""
import struct
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, SmbSession, check_equal, require_condition, run_check, run_command, start_samba

SMB_READ, ACCESS_READ = 8, 0x120089
SmbSession.STATUS_NAMES[0xC00000A2] = "MEDIA_WRITE_PROTECTED"


def read_file(session, path):
    """Open path anew, and return its bytes or the name of the NT status."""
    status, handle = session.create_file(path, ACCESS_READ)
    if status != "SUCCESS":
        return status
    status, reply = session.send_request(SMB_READ, struct.pack("<HBBIQ16sIIIHHx", 49, 80, 0, 4096, 0, handle, 0, 0, 0, 0, 0))
    session.close_file(handle)
    return reply[reply[66]:] if status == "SUCCESS" else status


def check_share_after_unseal(simulation):
    owner_share, share = (simulation.get_mount_path(name) / "shows/alpha" for name in ("vancouver-1", "tokyo-1"))
    (owner_share / "shot").mkdir(parents=True)
    (owner_share / "shot/scene.ma").write_bytes(b"version 1")
    session = SmbSession(start_samba(simulation, "tokyo", share))
    require_condition(read_file(session, "shot/scene.ma") == b"version 1", "the first SMB read has failed")
    sealed_path = owner_share / "shot" if IS_CONTROL else owner_share.parent if "--ancestor" in sys.argv else owner_share
    for command in "seal", "unseal":
        run_command(PROGRAM, command, sealed_path)
    (owner_share / "shot/scene.ma").write_bytes(b"version 2")
    (owner_share / "shot/new.ma").write_bytes(b"new")
    time.sleep(15)
    check_equal("read through the Samba server's mount", (share / "shot/scene.ma").read_bytes(), b"version 2")
    check_equal("SMB read of the saved file, by a new open", read_file(session, "shot/scene.ma"), b"version 2")
    check_equal("SMB read of the new file", read_file(session, "shot/new.ma"), b"new")
    status, handle = session.create_file("shot/scene.ma")
    check_equal("SMB open, write and close", (status, session.write_range(handle, 0, b"version 3"), session.close_file(handle)), ("SUCCESS",) * 3)
    check_equal("read of that write at the other site", (owner_share / "shot/scene.ma").read_bytes(), b"version 3")


run_check(check_share_after_unseal, timeout_seconds=110)
