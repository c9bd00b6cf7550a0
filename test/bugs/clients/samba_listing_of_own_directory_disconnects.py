"""In a cut, an SMB listing of the site's own directory closes the connection if another site owns its parent.

All entries are local. The client loses its open files and locks. With --control it lists a directory whose parent is local too.
"""
import os
import struct
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import ACCESS_DELETE, LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, start_samba_server
from smb2_queries import QuerySession


def check_listing(simulation):
    (simulation.get_mount_path("vancouver") / "shots").mkdir()
    run_command(PROGRAM, "hold", simulation.get_mount_path("vancouver") / "shots", "--at", "vancouver")
    shot = simulation.get_mount_path("tokyo") / "shots/s010"
    (shot / "frames").mkdir(parents=True)
    for directory in (shot, shot / "frames"):
        (directory / "file").write_text("saved")
    run_command(PROGRAM, "hold", shot, "--at", "tokyo")
    port = start_samba_server(simulation, "tokyo")
    session, other = QuerySession(port), QuerySession(port)
    handle, other_handle = session.open_file("shots/s010/file"), other.open_file("shots/s010/file")
    require_condition(session.lock_range(handle, 0, 5, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY) == "SUCCESS", "the lock failed")
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(5)
    require_condition("file" in os.listdir(shot), "the mount does not list the directory")
    try:
        names = session.list_names(session.open_directory("shots/s010/frames" if IS_CONTROL else "shots/s010"))[1]
    except (struct.error, ConnectionError):
        names = ["connection closed"]
    report_check("file" in names, "listing of the site's own directory", names, "its entries")
    if not IS_CONTROL:
        try:
            status = session.set_delete_on_close(session.open_directory("shots", ACCESS_DELETE | 0x80))
        except (struct.error, ConnectionError):
            status = "connection closed"
        report_check(status in ("HOST_UNREACHABLE", "ACCESS_DENIED"), "deletion of the parent, for which smbd lists it", status, "a refusal")
    time.sleep(1)
    status = other.lock_range(other_handle, 0, 5, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY)
    report_check(status == "LOCK_NOT_GRANTED", "second exclusive lock on the site's own file", status, "LOCK_NOT_GRANTED")


run_check(check_listing)
