"""In a cut, the SMB deletion of a directory with a symbolic link to an unreachable file closes the connection. --control leaves the cut out."""
import struct
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command
from smb2_client import ACCESS_DELETE, start_samba_server
from smb2_queries import QuerySession

DIRECTORY_NOT_EMPTY = "0xc0000101"


def check_deletion(simulation):
    root = simulation.get_mount_path("vancouver")
    (root / "shot").mkdir()
    (root / "asset").touch()
    (root / "shot/link").symlink_to("../asset")
    run_command(PROGRAM, "hold", root / "asset", "--at", "tokyo")
    session = QuerySession(start_samba_server(simulation, "vancouver"))
    handle = session.open_directory("shot", ACCESS_DELETE)
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(5)
    try:
        status = session.set_delete_on_close(handle)
    except (struct.error, ConnectionError):
        status = "a closed connection"
    report_check(status == DIRECTORY_NOT_EMPTY, "status of the deletion", status, DIRECTORY_NOT_EMPTY)


run_check(check_deletion)
