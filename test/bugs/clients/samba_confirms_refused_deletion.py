"""An SMB deletion whose CLOSE falls into a cut reports success, and the file stays. With --control there is no cut."""
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, run_check, run_command
from smb2_client import ACCESS_DELETE, start_samba_server
from smb2_queries import QuerySession


def check_deletion(simulation):
    shot = simulation.get_mount_path("vancouver") / "shot"
    shot.mkdir()
    (shot / "file").write_text("saved")
    run_command(PROGRAM, "hold", shot, "--at", "vancouver")
    (simulation.get_mount_path("tokyo") / "local").mkdir()
    session = QuerySession(start_samba_server(simulation, "tokyo"))
    handle = session.open_file("shot/file", ACCESS_DELETE | 0x80)
    statuses = [session.set_delete_on_close(handle)]
    if not IS_CONTROL:
        simulation.run_sim("partition", "vancouver", "tokyo")
        time.sleep(4)
    statuses.append(session.close_file(handle))
    simulation.run_sim("heal")
    time.sleep(6)
    exists = (shot / "file").exists()
    report_check(not exists or set(statuses) != {"SUCCESS"}, f"the file exists after {statuses}", exists, "False, or an error")


run_check(check_deletion)
