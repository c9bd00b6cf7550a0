"""No SMB handle gets DELETE access through a symbolic link, and a refused open changes nothing. Files below a linked directory can be deleted.

There is no fault and no other site. With --control, the names are a file and a directory, whose deletion succeeds.
"""
import os

from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import ACCESS_DELETE, ACCESS_MAXIMUM, ACCESS_READ_WRITE, FILE_OPEN, FILE_OVERWRITE_IF, start_samba_server
from smb2_queries import QuerySession

ACCESS_GENERIC_ALL, FILE_DELETE_ON_CLOSE = 0x10000000, 0x1000
# Each case has the link's target, and the access, the disposition and the options of the open.
CASES = [(target, access, FILE_OPEN, options) for target in ("file", "directory")
         for access in (ACCESS_DELETE, ACCESS_GENERIC_ALL, ACCESS_MAXIMUM) for options in (0, FILE_DELETE_ON_CLOSE)]
CASES.append(("file", ACCESS_READ_WRITE | ACCESS_DELETE, FILE_OVERWRITE_IF, 0))


def delete_path(session, path, *arguments):
    """Return the status of the open if that fails, and otherwise that of the request to delete path."""
    status, handle = session.create_file(path, *arguments)
    if status == "SUCCESS":
        status = session.set_delete_on_close(handle)
        session.close_file(handle)
    return status


def check_links(simulation):
    root, session = simulation.get_mount_path("vancouver"), QuerySession(start_samba_server(simulation, "vancouver"))
    (root / "file").write_text("saved")
    (root / "directory").mkdir()
    for index, (target, *arguments) in enumerate(CASES):
        path = root / f"name{index}"
        if not IS_CONTROL:
            path.symlink_to(target)
        elif target == "file":
            path.touch()
        else:
            path.mkdir()
        actual = delete_path(session, path.name, *arguments), os.path.lexists(path), (root / "file").read_text()
        expected = ("SUCCESS", False, "saved") if IS_CONTROL else ("ACCESS_DENIED", True, "saved")
        report_check(actual == expected, f"status, presence and content for a {target} opened with {arguments}", actual, expected)
    (root / "linked").symlink_to("directory")
    (root / "directory/frame").touch()
    actual = delete_path(session, "linked/frame", ACCESS_DELETE), os.listdir(root / "directory")
    report_check(actual == ("SUCCESS", []), "status and names after a deletion below a link", actual, ("SUCCESS", []))


run_check(check_links, "--sites", "1", "--shards", "2")
