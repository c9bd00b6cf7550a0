"""An SMB rename or deletion of an open file takes effect on a symbolic link that another site has created under its old name.

The other site publishes the file: it moves it to publish/ and leaves a link behind. There is no fault.
With --control, it leaves a regular file behind instead.
"""
import os

from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import ACCESS_DELETE, ACCESS_READ_WRITE, start_samba_server
from smb2_queries import QuerySession


def check_links(simulation):
    other_root = simulation.get_mount_path("tokyo")
    (other_root / "publish").mkdir()
    session = QuerySession(start_samba_server(simulation, "vancouver"))
    for operation in ("rename", "deletion"):
        name = f"{operation}.usd"
        (other_root / name).write_text("scene")
        handle = session.open_file(name, ACCESS_READ_WRITE | ACCESS_DELETE)
        (other_root / name).rename(other_root / "publish" / name)
        if IS_CONTROL:
            (other_root / name).write_text("other scene")
        else:
            (other_root / name).symlink_to(f"publish/{name}")
        if operation == "rename":
            status = session.rename_file(handle, "renamed.usd", False)
            report_check(status == "OBJECT_NAME_NOT_FOUND", "status of the rename", status, "OBJECT_NAME_NOT_FOUND")
        else:
            session.set_delete_on_close(handle)
        status = session.close_file(handle)
        is_present = os.path.lexists(other_root / name)
        report_check(is_present, f"presence of the other site's name after the {operation} and a close with {status}", is_present, True)


run_check(check_links)
