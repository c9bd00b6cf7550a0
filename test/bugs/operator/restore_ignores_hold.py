"""The names that `restore` adds to a held directory are not held, and neither are the files that are later created below them.

`restore` runs at the site of the hold. One save at london then takes the restored directory there, and tokyo cannot
read the restored file of its held tree while london is down.

--remote-unseal instead unseals a snapshot in the held directory, at london. --control restores with `cp -a`.
"""
from operator_common import *


def run_restore_into_held_tree(cluster):
    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    tokyo, london = cluster.start_mount("tokyo-ws", "tokyo"), cluster.start_mount("london-ws", "london")
    os.makedirs(tokyo / "work/shot")
    write_file(tokyo / "work/shot/scene", b"saved")
    cluster.run_command("hold", tokyo / "work", "--at", "tokyo")
    cluster.run_command("seal", tokyo / "work", "--as", tokyo / "snapshot")
    shutil.rmtree(tokyo / "work/shot")
    if IS_CONTROL:
        subprocess.run(["cp", "-a", tokyo / "snapshot/shot", tokyo / "work"], check=True)
    elif "--remote-unseal" in sys.argv:
        cluster.run_command("seal", tokyo / "snapshot/shot", "--as", tokyo / "work/shot")
        cluster.run_command("unseal", london / "work/shot")
    else:
        cluster.run_command("restore", tokyo / "snapshot", tokyo / "work")

    def get_owner():
        return json.loads(cluster.run_command("where", tokyo / "work/shot/scene", "--json").stdout)["owner"]

    deadline = time.monotonic() + 30
    while get_owner() == "tokyo" and time.monotonic() < deadline:
        write_file(london / "work/shot" / f"frame{time.monotonic_ns()}", b"frame")
        time.sleep(0.1)
    report_result("owner of the restored file in the tree that is held at tokyo", get_owner(), "tokyo")
    cluster.stop_mount("london-ws")
    cluster.stop_nodes(*list_node_names("london"))
    time.sleep(4)
    report_result("that file at tokyo while london is down", read_file(tokyo / "work/shot/scene"), b"saved")


run_scenario(run_restore_into_held_tree, ["tokyo", "london"], timeout_s=120)
