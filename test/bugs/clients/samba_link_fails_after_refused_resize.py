"""After a refused change of the size through a handle without write access, an SMB hard link reports the file as missing.

There is no fault. --control leaves that change out.
"""
import struct

from clients_common import IS_CONTROL, report_check, require_condition, run_check
from smb2_client import ACCESS_DELETE, start_samba_server
from smb2_queries import QuerySession

BASIC_INFORMATION, LINK_INFORMATION, END_OF_FILE_INFORMATION, ATTRIBUTE_READ_ONLY = 4, 11, 20, 1


def check_link(simulation):
    (simulation.get_mount_path("vancouver") / "draft").write_text("approved")
    session = QuerySession(start_samba_server(simulation, "vancouver"))
    session.set_information(session.open_file("draft"), BASIC_INFORMATION, struct.pack("<32xI4x", ATTRIBUTE_READ_ONLY))
    handle = session.open_file("draft", ACCESS_DELETE)
    if not IS_CONTROL:
        status = session.set_information(handle, END_OF_FILE_INFORMATION, struct.pack("<Q", 1))
        require_condition(status == "ACCESS_DENIED", f"the change of the size returned {status}")
    name = "final".encode("utf-16-le")
    status = session.set_information(handle, LINK_INFORMATION, struct.pack("<B7xQI", 0, 0, len(name)) + name)
    report_check(status == "SUCCESS", "status of the link", status, "SUCCESS")


run_check(check_link, "--sites", "1", "--shards", "2")
