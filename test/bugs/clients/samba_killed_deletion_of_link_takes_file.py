"""If an smbd process is killed while it has the deletion of a symbolic link pending, another handle deletes the link's target instead.

That file must have replaced its link before the other handle's open. --control closes the link's handle instead of the kill.
"""
import os
import signal
import time

from clients_common import IS_CONTROL, report_check, require_condition, run_check, run_command
from smb2_client import ACCESS_MAXIMUM, ACCESS_READ, FILE_OPEN, start_samba_server
from smb2_queries import QuerySession


def check_deletions(simulation):
    root, port = simulation.get_mount_path("vancouver"), start_samba_server(simulation, "vancouver")
    for opened_name, name in ("scene", "scene"), ("draft", "renamed"):
        first, second = QuerySession(port), QuerySession(port)
        (root / "published").write_bytes(b"saved")
        (root / opened_name).symlink_to("published")
        link_handle = first.open_file(opened_name, ACCESS_MAXIMUM, FILE_OPEN, 0)
        opens = run_command("smbstatus", "--locks", f"--configfile={simulation.work_directory}/samba-vancouver/smb.conf")
        pid, = (int(line.split()[0]) for line in opens.splitlines() if f" {opened_name} " in line)
        require_condition(opened_name == name or first.rename_file(link_handle, name, False) == "SUCCESS", "the rename of the link failed")
        (root / "published").rename(root / name)
        file_handle = second.open_file(name, ACCESS_READ, FILE_OPEN, 0)
        print("request to delete the link:", first.set_delete_on_close(link_handle))
        if IS_CONTROL:
            first.close_file(link_handle)
        else:
            os.kill(pid, signal.SIGKILL)
            while os.path.exists(f"/proc/{pid}"):
                time.sleep(0.05)
        second.close_file(file_handle)
        report_check((root / name).exists(), f"presence of the file {name}", (root / name).exists(), True)


run_check(check_deletions, "--sites", "1", "--shards", "2")
