"""An SMB hard link to an open file names another file, if another site has given the old name to that one.

There is no fault and no race. With --control, the other site changes nothing.
"""
import struct

from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import start_samba_server
from smb2_queries import QuerySession


def check_link(simulation):
    root = simulation.get_mount_path("vancouver")
    (root / "draft").write_text("approved")
    session = QuerySession(start_samba_server(simulation, "tokyo"))
    handle = session.open_file("draft")
    if not IS_CONTROL:
        (root / "draft").rename(root / "archive")
        (root / "draft").write_text("unfinished")
    name = "final".encode("utf-16-le")
    status = session.set_information(handle, 11, struct.pack("<B7xQI", 0, 0, len(name)) + name)
    content = (root / "final").read_text() if status == "SUCCESS" else None
    report_check(content in (None, "approved"), f"content of the link after the status {status}", content, "approved")


run_check(check_link)
