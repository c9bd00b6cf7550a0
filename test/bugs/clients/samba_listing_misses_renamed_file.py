"""An SMB listing has a file under neither name if another site renames it meanwhile, and no symbolic link if it renames the directory.

There is no fault. With --control, the mount below Samba is listed instead.
"""
import concurrent.futures
import os
import threading
import time

from clients_common import IS_CONTROL, report_check, run_check
from smb2_client import start_samba_server
from smb2_queries import NO_MORE_FILES, QuerySession


def check_listings(simulation):
    shot, local_shot = (simulation.get_mount_path(site) / "shot" for site in ("vancouver", "tokyo"))
    shot.mkdir()
    for name in [f"frame{index}" for index in range(50)] + ["scene0"]:
        (shot / name).write_text("saved")
    (shot / "link0").symlink_to("frame0")
    session, is_finished = QuerySession(start_samba_server(simulation, "tokyo")), threading.Event()

    def list_shot(after_open=lambda: None):
        handle = os.open(local_shot, os.O_RDONLY) if IS_CONTROL else session.open_directory("shot")
        after_open()
        result = (NO_MORE_FILES, os.listdir(handle)) if IS_CONTROL else session.list_names(handle)
        (os.close if IS_CONTROL else session.close_file)(handle)
        return result

    def rename_scene():
        count = 0
        while not is_finished.wait(0.5):
            (shot / f"scene{count}").rename(shot / f"scene{count + 1}")
            (shot / f"link{count}").rename(shot / f"link{count + 1}")
            count += 1
        return count

    renames, listings, deadline = concurrent.futures.ThreadPoolExecutor(1).submit(rename_scene), [], time.monotonic() + 15
    try:
        while time.monotonic() < deadline:
            listings.append(list_shot())
    finally:
        is_finished.set()
    complete_listings = [names for status, names in listings if status == NO_MORE_FILES]
    report_check(len(complete_listings) == len(listings), "complete listings", len(complete_listings), len(listings))
    for prefix in ("scene", "link"):
        count = sum(sum(name.startswith(prefix) for name in names) != 1 for names in complete_listings)
        report_check(count == 0, f"complete listings without exactly one {prefix}, in {renames.result()} renames", count, 0)
    status, names = list_shot(lambda: shot.rename(shot.with_name("approved")))
    report_check(status != NO_MORE_FILES or len(names) == 52, f"names of the renamed directory, status {status}", len(names), 52)
    if not IS_CONTROL:
        (simulation.work_directory / "secret").touch()
        (shot.with_name("approved") / "outside").symlink_to(simulation.work_directory / "secret")
        names = session.list_names(session.open_directory("approved"))[1]
        report_check(len(names) == 52, "names beside a link out of the share, which must be hidden", len(names), 52)


run_check(check_listings)
