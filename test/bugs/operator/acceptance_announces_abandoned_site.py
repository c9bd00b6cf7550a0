"""`site accept-disks tokyo` silently adds a site that the restore has undone. When that site returns, tokyo is suspended, and the manual's steps fail.

seoul was added after the backup, and is down during the restore, so its disks cannot be emptied yet. tokyo's nodes have the backup's cluster file,
as docs/backup.md says. The administrator still has the latest one. With --control the administrator uses the backup's file too.
"""
from operator_common import *


def check_restore(cluster):
    def run_step(*arguments):
        result = cluster.run_admin_command(*arguments, check=False)
        print(f"{' '.join(arguments)} exited with {result.returncode}: {result.stderr.strip()[:220]}")
        return result.returncode

    names, added_names = list_node_names("tokyo"), list_node_names("seoul")
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    cluster.stop_nodes(*names)
    for name in names:
        copy_directory(cluster.get_data_directory(name), cluster.directory / name)
    shutil.copy(cluster.cluster_file, cluster.admin_directory / "backup.toml")
    cluster.start_nodes(*names)
    cluster.wait_until_healthy()
    site_argument = f"seoul={cluster.allocate_addresses(3)}"
    cluster.run_admin_command("site", "add", site_argument)
    cluster.start_nodes(*added_names)
    cluster.wait_until_healthy()
    os.mkdir(cluster.start_mount("seoul", "seoul") / "shot")
    cluster.stop_mount("seoul")

    cluster.stop_nodes(*names, *added_names)
    for name in names:
        copy_directory(cluster.directory / name, cluster.get_data_directory(name))
    cluster.start_restored_nodes(*names)
    cluster.set_generation(cluster.admin_directory / "backup.toml")
    cluster.run_command("site", "accept-disks", "tokyo", "--cert", "admin.pem", "--cluster", "backup.toml" if IS_CONTROL else "cluster.toml")
    write_file(cluster.start_mount("tokyo", "tokyo") / "file", b"saved after the restore")
    cluster.stop_mount("tokyo")

    cluster.start_nodes(*added_names)
    time.sleep(12)
    report_result("tokyo after the return of seoul", cluster.describe_site("tokyo"), "serves")
    cluster.stop_nodes(*added_names)
    for name in added_names:
        shutil.rmtree(cluster.get_data_directory(name))
    run_step("site", "add", site_argument)
    cluster.start_nodes(*added_names)
    report_result("exit status of the acceptance of the emptied seoul", run_step("site", "accept-disks", "seoul"), 0)
    if cluster.describe_site("tokyo") != "serves":
        cluster.stop_nodes(*names, *added_names)
        cluster.start_nodes(*names, *added_names)
        if run_step("site", "accept-disks", "tokyo") | run_step("site", "accept-disks", "seoul"):
            cluster.stop_nodes(*added_names)
            run_step("site", "remove", "seoul", "--accept-loss")
    report_result("the file after a restart of all nodes", read_file(cluster.start_mount("tokyo", "tokyo") / "file"), b"saved after the restore")


run_scenario(check_restore, ["tokyo"])
