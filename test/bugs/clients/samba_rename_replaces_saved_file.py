"""An SMB rename without ReplaceIfExists destroys a file that another site has saved under the target name.

smbd looks the target up and then calls renameat without RENAME_NOREPLACE. For a directory at another site, round trips
lie between the two. Both clients publish a version under the next free name, as MoveFile does on Windows.
Needs smbd, smbclient and samba-vfs-modules.

With --control the second rename is sent after the first has returned.
"""
import concurrent.futures
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from smb2_client import ACCESS_DELETE, ACCESS_READ_WRITE, FILE_CREATE, SmbSession, start_samba_server

DELAYS_SECONDS = [0, 0.03, 0.06, 0.09, 0.12, 0.15, 0.2, 0.3]


def check_shares(simulation):
    directory = simulation.get_mount_path("vancouver") / "shot"
    directory.mkdir()
    run_command(PROGRAM, "hold", directory, "--at", "vancouver")
    sessions = {site: SmbSession(start_samba_server(simulation, site)) for site in ("tokyo", "vancouver")}
    executor, lost_count = concurrent.futures.ThreadPoolExecutor(1), 0
    for index, delay in enumerate(DELAYS_SECONDS):
        handles = {site: session.open_file(f"shot/{site}-{index}", ACCESS_READ_WRITE | ACCESS_DELETE, FILE_CREATE) for site, session in sessions.items()}
        for site, session in sessions.items():
            require_condition(session.write_range(handles[site], 0, site.encode()) == session.flush_file(handles[site]) == "SUCCESS", "a save failed")
        remote_rename = executor.submit(sessions["tokyo"].rename_file, handles["tokyo"], f"shot/v{index}", False)
        time.sleep(delay)
        if IS_CONTROL:
            remote_rename.result()
        statuses = [sessions["vancouver"].rename_file(handles["vancouver"], f"shot/v{index}", False), remote_rename.result()]
        for site, session in sessions.items():
            session.close_file(handles[site])
        contents = sorted(path.read_text() for path in directory.glob(f"*{index}"))
        print(f"delay {delay} s: {statuses}, files with {contents}")
        lost_count += len(contents) < 2
    report_check(lost_count == 0, f"rounds of {len(DELAYS_SECONDS)} in which a saved file was destroyed", lost_count, 0)


run_check(check_shares)
