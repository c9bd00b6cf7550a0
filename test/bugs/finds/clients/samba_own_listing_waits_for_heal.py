"""With --on-unreachable=wait, an SMB listing of a directory that the site owns entirely blocks for the whole cut.

Tokyo owns shows/shot and all in it. Vancouver owns shows. With --control, the mount has the default --on-unreachable=refuse.
"""
import subprocess
import time

from clients_common import IS_CONTROL, check_equal, require_condition, run_check, start_samba

LISTING_TIMEOUT_SECONDS = 20


def run_smbclient(simulation, port, commands):
    """Return the output of commands, or "blocked"."""
    arguments = ["smbclient", "//127.0.0.1/studio", f"--configfile={simulation.work_directory}/samba-tokyo/smb.conf", "--port", port,
                 "--no-pass", "--user", "visitor", "--timeout", 2 * LISTING_TIMEOUT_SECONDS, "--command", commands]
    client = simulation.start_child(arguments, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        return client.communicate(timeout=LISTING_TIMEOUT_SECONDS)[0]
    except subprocess.TimeoutExpired:
        return "blocked"


def check_own_listing(simulation):
    owner_root, root = simulation.get_mount_path("vancouver-1"), simulation.get_mount_path("tokyo-1")
    (owner_root / "shows/shot").mkdir(parents=True)
    (owner_root / "shows/shot/scene.ma").write_text("saved scene")
    simulation.hold_tree(owner_root / "shows", "vancouver")
    simulation.hold_tree(root / "shows/shot", "tokyo")
    port = start_samba(simulation, "tokyo", root)
    require_condition("scene.ma" in run_smbclient(simulation, port, "ls shows/shot/*"), "the listing fails before the cut")
    simulation.run_sim("partition", "vancouver", "tokyo")
    time.sleep(6)
    check_equal("listing through the mount", [path.name for path in (root / "shows/shot").iterdir()], ["scene.ma"])
    check_equal("SMB read succeeds", "saved scene" in run_smbclient(simulation, port, "get shows/shot/scene.ma -"), True)
    output = run_smbclient(simulation, port, "ls shows/shot/*")
    check_equal(f"SMB listing of the site's own directory within {LISTING_TIMEOUT_SECONDS} s", "listed" if "scene.ma" in output else output, "listed")
    simulation.run_sim("heal")


run_check(check_own_listing, sim_flags=("--on-unreachable", "refuse" if IS_CONTROL else "wait"), timeout_seconds=110)
