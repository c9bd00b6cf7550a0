"""An SMB session that connects during a restart of the mount keeps serving the empty local directory after the mount is back.

Existing files are not found, and a confirmed mkdir is in no mount. A session from before the
restart gets ACCESS_DENIED instead, and is never disconnected. --control connects both sessions after the restart.
"""
import contextlib
import struct
import time

from clients_common import IS_CONTROL, SetUpError, report_check, run_check
from restart_common import terminate_mount
from smb2_client import ACCESS_READ, FILE_CREATE, start_samba_server
from smb2_queries import DIRECTORY_FILE, QuerySession


def check_sessions(simulation):
    (simulation.get_mount_path("vancouver") / "scene").write_text("saved")
    port = start_samba_server(simulation, "vancouver")
    earlier_session = QuerySession(port)
    earlier_session.close_file(earlier_session.open_file("scene"))
    terminate_mount(simulation, "vancouver-1")
    session = None
    with contextlib.suppress(SetUpError, struct.error):  # A refusal of the connection, by a status or by closing it, is correct.
        session = QuerySession(port)
        session.create_file("scene")
    simulation.run_sim("mount", "start", "vancouver-1")
    time.sleep(15)
    if IS_CONTROL:
        session, earlier_session = None, QuerySession(port)
    session = session or QuerySession(port)

    status = session.create_file("scene")[0]
    report_check(status == "SUCCESS", "open of an existing file 15 s after the restart", status, "SUCCESS")
    status = session.create_file("shot", ACCESS_READ, FILE_CREATE, DIRECTORY_FILE)[0]
    exists = (simulation.get_mount_path("tokyo") / "shot").exists()
    report_check(exists == (status == "SUCCESS"), f"existence of a directory whose creation returned {status}", exists, status == "SUCCESS")
    try:
        status = earlier_session.create_file("scene")[0]
    except (OSError, struct.error):
        status = "disconnected"
    report_check(status != "ACCESS_DENIED", "open in the earlier session", status, "SUCCESS, or a result after which clients reconnect")


run_check(check_sessions)
