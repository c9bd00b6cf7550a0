"""An SMB client cannot rename a symbolic link while it has the link's target open under the same base name.

There is no fault and no other site. With --control, the target is not open.
"""
from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import ACCESS_MAXIMUM, start_samba_server
from smb2_queries import QuerySession


def check_link(simulation):
    root = simulation.get_mount_path("vancouver")
    (root / "publish").mkdir()
    (root / "publish/scene.usd").write_text("scene")
    (root / "scene.usd").symlink_to("publish/scene.usd")
    session = QuerySession(start_samba_server(simulation, "vancouver"))
    if not IS_CONTROL:
        session.open_file("publish/scene.usd")
    status = session.rename_file(session.open_file("scene.usd", ACCESS_MAXIMUM), "old.usd", False)
    report_check(status == "SUCCESS", "status of the rename", status, "SUCCESS")


run_check(check_link, "--sites", "1", "--shards", "2")
