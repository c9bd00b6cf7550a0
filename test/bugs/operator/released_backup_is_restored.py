"""A backup that ROAMFS_PREVIOUS has taken is restored by this program, after the upgraded cluster has served on.

--control takes the backup with this program.
"""
from operator_common import *

SITE_NAMES = ["tokyo", "london"]


def check_restore(cluster):
    def save_version(content):
        cluster.start_nodes(*names)
        cluster.wait_until_healthy()
        write_file(cluster.start_mount("tokyo-ws", "tokyo") / "saved", content)
        cluster.stop_mount("tokyo-ws")
        cluster.stop_nodes(*names)

    names, content = list_node_names(*SITE_NAMES), os.urandom(300_000)
    save_version(content)
    copy_directory(cluster.directory / "data", cluster.directory / "backup")
    cluster.program = PROGRAM
    save_version(b"abandoned")
    copy_directory(cluster.directory / "backup", cluster.directory / "data")
    cluster.start_restored_nodes(*names)
    cluster.wait_until_healthy()
    report_result("london reads the file of the backup", read_file(cluster.start_mount("london-ws", "london") / "saved") == content, True)
    report_result("exit status of fsck", cluster.run_admin_command("fsck", check=False).returncode, 0)


run_scenario(check_restore, SITE_NAMES, program=PROGRAM if IS_CONTROL else os.environ["ROAMFS_PREVIOUS"])
