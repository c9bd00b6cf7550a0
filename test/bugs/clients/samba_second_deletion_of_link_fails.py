"""If two SMB handles delete one symbolic link, the second close reports an error although the link is gone.

There is no fault. --control deletes a regular file instead.
"""
import itertools
import os

from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import ACCESS_DELETE, ACCESS_READ, FILE_OPEN, start_samba_server
from smb2_queries import QuerySession

FILE_DELETE_ON_CLOSE = 0x1000


def check_deletions(simulation):
    root, port = simulation.get_mount_path("vancouver"), start_samba_server(simulation, "vancouver")
    sessions = QuerySession(port), QuerySession(port)
    (root / "file").touch()
    (root / "directory").mkdir()
    for target, name in itertools.product(("file", "directory"), ("at the opens", "before the first close", "before each close")):
        (root / name).touch() if IS_CONTROL else (root / name).symlink_to(target)
        handles = {session: session.open_file(name, ACCESS_READ | ACCESS_DELETE, FILE_OPEN, FILE_DELETE_ON_CLOSE * (name == "at the opens"))
                   for session in sessions}
        statuses = [session.set_delete_on_close(handle) for session, handle in handles.items() if name == "before the first close"]
        for session, handle in handles.items():
            if name == "before each close":
                session.set_delete_on_close(handle)  # For a directory, the second request reports that the name is gone.
            statuses.append(session.close_file(handle))
        actual, expected = (set(statuses), sorted(os.listdir(root))), ({"SUCCESS"}, ["directory", "file"])
        report_check(actual == expected, f"statuses and names after deletions of a link to a {target} {name}", actual, expected)
    for target in "file", "directory":
        (root / "link").symlink_to(target)
        handle = sessions[0].open_file("link", ACCESS_READ | ACCESS_DELETE, FILE_OPEN, FILE_DELETE_ON_CLOSE)
        (root / "link").rename(root / f"link to {target}")
        status = sessions[0].close_file(handle)
        report_check(status != "SUCCESS", f"deletion of a renamed link to a {target}", status, "an error")


run_check(check_deletions, "--sites", "1", "--shards", "2")
