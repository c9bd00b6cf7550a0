"""In a cut, an SMB CLOSE of a remote file with SMB2_CLOSE_FLAG_POSTQUERY_ATTRIB makes smbd panic.

The client loses its open files and locks of its own site. With --control the CLOSE lacks that flag.
"""
import struct
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import ACCESS_READ, LOCK_EXCLUSIVE, LOCK_FAIL_IMMEDIATELY, start_samba_server
from smb2_queries import QuerySession


def check_close(simulation):
    for site in ("vancouver", "tokyo"):
        directory = simulation.get_mount_path(site) / site
        directory.mkdir()
        (directory / "file").write_text("saved")
        run_command(PROGRAM, "hold", directory, "--at", site)
    port = start_samba_server(simulation, "tokyo")
    session, other = QuerySession(port), QuerySession(port)
    remote_handle, local_handle = session.open_file("vancouver/file", ACCESS_READ), session.open_file("tokyo/file")
    other_handle = other.open_file("tokyo/file")
    require_condition(session.lock_range(local_handle, 0, 5, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY) == "SUCCESS", "the lock failed")
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(4)
    try:
        session.close_file(remote_handle) if IS_CONTROL else session.close_with_attributes(remote_handle)
        status = session.write_range(local_handle, 0, b"later")
    except (struct.error, ConnectionError):
        status = "connection closed"
    report_check(status == "SUCCESS", "write to the site's own file", status, "SUCCESS")
    time.sleep(1)
    status = other.lock_range(other_handle, 0, 5, LOCK_EXCLUSIVE | LOCK_FAIL_IMMEDIATELY)
    report_check(status == "LOCK_NOT_GRANTED", "second exclusive lock on it", status, "LOCK_NOT_GRANTED")
    has_panic = "PANIC" in (simulation.work_directory / "samba-tokyo" / "log.smbd").read_text()
    report_check(not has_panic, "PANIC in the log of smbd", has_panic, False)


run_check(check_close)
