"""While an SMB handle that has written a file is open, other SMB sessions get its old write time after another site's save.

There is no fault. Needs smbd and smbclient. With --control, the handle is closed before that save.
"""
import struct
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import ACCESS_READ, SmbSession, start_samba_server

QUERY_INFO, FILE_NETWORK_OPEN_INFORMATION = 16, 34
UNIX_EPOCH_FILETIME = 116444736000000000


def get_write_time(session, path):
    """Return the write time of path in units of 100 ns since 1970."""
    handle = session.open_file(path, ACCESS_READ)
    status, reply = session.send_request(QUERY_INFO, struct.pack("<HBBIHHIII16sx", 41, 1, FILE_NETWORK_OPEN_INFORMATION, 200, 0, 0, 0, 0, 0, handle))
    require_condition(status == "SUCCESS", f"QUERY_INFO returned {status}")
    session.close_file(handle)
    return struct.unpack_from("<QQQ", reply, 72)[2] - UNIX_EPOCH_FILETIME


def check_write_time(simulation):
    path = simulation.get_mount_path("vancouver") / "scene"
    path.write_bytes(b"old")
    port = start_samba_server(simulation, "tokyo")
    writer = SmbSession(port)
    handle = writer.open_file("scene")
    require_condition([writer.write_range(handle, 0, b"smb"), writer.flush_file(handle)] == ["SUCCESS"] * 2, "the SMB write has failed")
    if IS_CONTROL:
        writer.close_file(handle)
    time.sleep(4)
    path.write_bytes(b"new")
    time.sleep(5)
    lag_seconds = (path.stat().st_mtime_ns // 100 - get_write_time(SmbSession(port), "scene")) / 1e7
    status, reply = SmbSession(port).send_create("scene", ACCESS_READ)
    report_check(status == "SUCCESS" and struct.unpack_from("<Q", reply, 88)[0] - UNIX_EPOCH_FILETIME == path.stat().st_mtime_ns // 100,
                 "write time in the response to CREATE", struct.unpack_from("<Q", reply, 88)[0] - UNIX_EPOCH_FILETIME, path.stat().st_mtime_ns // 100)
    report_check(lag_seconds == 0, "seconds by which a new session's write time is behind, 5 s after the save", lag_seconds, 0.0)


run_check(check_write_time)
