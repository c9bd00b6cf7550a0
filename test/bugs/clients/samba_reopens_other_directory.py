"""An SMB listing that restarts with SMB2_REOPEN turns its handle into one of the directory that has the old name by then.

There is no fault and no race. With --control, the other site changes nothing.
"""
from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import ACCESS_DELETE, ACCESS_READ, start_samba_server
from smb2_queries import QUERY_REOPEN, QuerySession


def check_reopen(simulation):
    root = simulation.get_mount_path("vancouver")
    (root / "draft").mkdir()
    (root / "draft/approved").touch()
    session = QuerySession(start_samba_server(simulation, "tokyo"))
    handle = session.open_directory("draft", ACCESS_READ | ACCESS_DELETE)
    for flags in (0, QUERY_REOPEN):
        names = session.list_names(handle, flags)[1]
        report_check(names == ["approved"], f"names with the flags {flags}", names, ["approved"])
    if not IS_CONTROL:
        (root / "draft").rename(root / "archive")
        (root / "draft").mkdir()
        (root / "draft/unfinished").touch()
    status, names = session.list_names(handle, QUERY_REOPEN)
    report_check(names == ["approved"] or status == "OBJECT_NAME_NOT_FOUND", f"names, with the status {status}", names, "['approved'], or an error")
    status = session.rename_file(handle, "final", False)
    report_check(not (root / "final/unfinished").exists(), f"the rename with the status {status} has moved the other directory",
                 (root / "final/unfinished").exists(), False)


run_check(check_reopen)
