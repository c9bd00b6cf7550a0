"""An SQLite connection in a lazily unmounted mount that still runs undoes another site's commit through the next mount.

The operator replaces an unresponsive (paused) mount with `umount --lazy` and a new mount. checkFormerMount calls statfs on the old mount,
which blocks the journal's directory in the new mount. After the old mount resumes, statfs succeeds and the journal is written.
--control leaves the replacement out.
"""
import os
import subprocess
import threading
import time

from clients_common import IS_CONTROL, PROGRAM, report_check, require_condition, run_check, run_command
from sqlite_common import start_connection


def replace_mount(simulation, site):
    (cluster_path, certificate_path), mount_path = simulation.get_client_files(site), simulation.get_mount_path(site)
    run_command("umount", "--lazy", "--no-canonicalize", mount_path)
    process = subprocess.Popen([PROGRAM, "mount", "--cluster", cluster_path, "--cert", certificate_path, mount_path], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    simulation.cleanup.callback(subprocess.run, ["umount", "--force", "--lazy", "--no-canonicalize", mount_path], capture_output=True)
    simulation.cleanup.callback(process.wait)
    simulation.cleanup.callback(process.kill)
    deadline = time.monotonic() + 40
    while not os.path.ismount(mount_path):
        require_condition(time.monotonic() < deadline, f"the mount of {site} has not started within 40 s")
        time.sleep(0.1)


def check_commit(simulation):
    simulation.run_sim("link", "tokyo", "vancouver", "--rtt", "40ms")
    path, other_path = (simulation.get_mount_path(site) / "show/shots.db" for site in ("tokyo", "vancouver"))
    other_path.parent.mkdir()
    run_command(PROGRAM, "hold", other_path.parent, "--at", "vancouver")
    run_at_vancouver = start_connection(simulation, other_path)
    run_at_vancouver("create table shots(name)")
    run_at_tokyo = start_connection(simulation, path)
    run_at_tokyo("insert into shots values('first'); begin exclusive")
    simulation.run_sim("mount", "pause", "tokyo-1")
    require_condition(run_at_vancouver("insert into shots values('saved')") == [], "the commit at vancouver failed")
    if not IS_CONTROL:
        replace_mount(simulation, "tokyo")
    insertion = threading.Thread(target=run_at_tokyo, args=("insert into shots values('failed')",))
    insertion.start()
    time.sleep(2)
    if not IS_CONTROL:
        creation = subprocess.Popen(["touch", path.parent / "unrelated"])
        time.sleep(12)
        report_check(creation.poll() == 0, "exit status after 12 s of an unrelated touch in the new mount", creation.poll(), 0)
    simulation.run_sim("mount", "resume", "tokyo-1")
    insertion.join()
    run_at_tokyo("commit")
    rows = run_command("sqlite3", other_path, "select group_concat(name) from shots").strip()
    report_check(rows == "first,saved", "final rows", rows, "first,saved")


run_check(check_commit)
