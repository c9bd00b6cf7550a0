"""An SMB rename of an open file succeeds, but moves another file, if another site has given the old name to that one.

There is no fault and no race. Needs smbd and smbclient. With --control, the other site changes nothing.
"""
from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import ACCESS_DELETE, ACCESS_READ_WRITE, SmbSession, start_samba_server


def check_rename(simulation):
    directory = simulation.get_mount_path("vancouver") / "shot"
    directory.mkdir()
    (directory / "draft").write_bytes(b"approved")
    (directory / "final").write_bytes(b"previous")
    session = SmbSession(start_samba_server(simulation, "tokyo"))
    handle = session.open_file("shot/draft", ACCESS_READ_WRITE | ACCESS_DELETE)
    if not IS_CONTROL:
        (directory / "draft").rename(directory / "archive")
        (directory / "draft").write_bytes(b"unfinished")
    status = session.rename_file(handle, "shot/final", True)
    session.close_file(handle)
    expected, content = b"approved" if status == "SUCCESS" else b"previous", (directory / "final").read_bytes()
    report_check(content == expected, f"content of the target after the status {status}", content, expected)


run_check(check_rename)
