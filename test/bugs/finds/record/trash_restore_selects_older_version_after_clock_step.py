"""`trash restore` must bring back the newest entry of a name (S29, G26), also after a node's wall clock was stepped back by 10 s.

--offset shows it without a step: the clocks of one site are constantly 10 s ahead, and the directory moves.
--since shows that a workstation whose clock is 15 minutes ahead restores nothing with `--since 10m`, and exits with 0.
--control leaves all clocks as they are.
"""
import os, sys
from record_common import read_file, report_result, run_reproduction, write_file


def check_promise(simulation, is_control):
    directory = simulation.get_mount_point("vancouver-1") + "/shot"
    path = directory + "/scene.ma"

    def set_clocks(kind, names, offset):
        for name in [] if is_control else names:
            simulation.run_sim(kind, "set-clock", name, f"--offset={offset}")

    def save_by_rename(content):
        write_file(path + ".tmp", content)
        os.rename(path + ".tmp", path)

    os.mkdir(directory)
    if "--since" in sys.argv:
        set_clocks("mount", ["vancouver-1"], "15m")
        save_by_rename(b"version 1")
        os.unlink(path)
        result = simulation.run_roamfs("trash", "restore", directory, "--since", "10m")
        print(f"exit code {result.returncode}: {result.stdout.strip()} {result.stderr.strip()}")
        return report_result("names after a restore of the last 10 minutes", os.listdir(directory), ["scene.ma"])
    set_clocks("node", simulation.nodes["vancouver"], "10s")
    save_by_rename(b"version 1")
    save_by_rename(b"version 2")
    if "--offset" in sys.argv:
        simulation.require_roamfs("move", directory, "--to", "tokyo", "--wait")
    else:
        set_clocks("node", simulation.nodes["vancouver"], "0s")
    os.unlink(path)
    print(simulation.require_roamfs("trash", "list", directory))
    print(simulation.require_roamfs("trash", "restore", path))
    return report_result("content of the restored file", read_file(path), b"version 2")


run_reproduction(check_promise, mounts_per_site=1, flags=["--trash-retention", "24h"])
