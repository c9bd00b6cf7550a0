"""`site remove paris` removes seoul and its saved files if the two additions have each failed at one site (the rest of bug 147).

`site add seoul` fails while london is down, but seoul serves. `site add paris` with a copy of the earlier cluster file fails while tokyo is down.
Its undoing, while seoul is down, removes seoul without a warning, although tokyo's status has the name. With --control the copy is current.
"""
from operator_common import *


def check_removal(cluster):
    def run_with_file(file_name, *arguments):
        result = cluster.run_command(*arguments, "--cluster", file_name, "--cert", "admin.pem", check=False)
        print(f"{file_name}: {' '.join(arguments)} exited with {result.returncode}: {(result.stdout + result.stderr).strip()[:400]}", flush=True)

    cluster.start_nodes(*list_node_names("tokyo", "london"))
    cluster.wait_until_healthy()
    shutil.copy(cluster.cluster_file, cluster.admin_directory / "copy.toml")
    cluster.stop_nodes(*list_node_names("london"))
    run_with_file("cluster.toml", "site", "add", f"seoul={cluster.allocate_addresses(3)}")
    cluster.start_nodes(*list_node_names("london"))
    cluster.wait_until_healthy("tokyo", "london")
    if IS_CONTROL:
        shutil.copy(cluster.cluster_file, cluster.admin_directory / "copy.toml")
    cluster.stop_nodes(*list_node_names("tokyo"))
    run_with_file("copy.toml", "site", "add", f"paris={cluster.allocate_addresses(3)}")
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy("tokyo", "london")
    cluster.start_nodes(*list_node_names("seoul"))
    cluster.wait_until_healthy("seoul")
    mount = cluster.start_mount("seoul", "seoul")
    os.mkdir(mount / "shot")
    write_file(mount / "shot/file", b"saved")
    cluster.stop_mount("seoul")
    cluster.stop_nodes(*list_node_names("seoul"), signal_number=signal.SIGKILL)
    run_with_file("copy.toml", "site", "remove", "paris", "--accept-loss")
    cluster.start_nodes(*list_node_names("seoul"))
    time.sleep(10)
    report_result("the state of seoul", cluster.describe_site("seoul"), "serves")
    report_result("the file that seoul has saved", read_file(cluster.start_mount("tokyo", "tokyo") / "shot/file"), b"saved")
    cluster.stop_nodes(*list_node_names("seoul"))
    result = cluster.run_command("site", "remove", "paris,seoul", "--accept-loss", "--cluster", "copy.toml", "--cert", "admin.pem", check=False)
    report_result("exit status of the removal with both names", result.returncode, 0)


run_scenario(check_removal, ["tokyo", "london"], timeout_s=170)
