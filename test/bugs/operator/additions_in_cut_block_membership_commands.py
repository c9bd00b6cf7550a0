"""After two failed `node add` commands at two sites, each addition and removal is refused with either cluster file, also `site remove` of a lost site.

The administrators of tokyo and london each have a current copy of the file, and add a node while the other site does not answer.
With --concurrent there is no fault: both commands run at once. With --control they share one file.
"""
from operator_common import *


def check_membership_commands(cluster):
    def run_with_file(file_name, *arguments):
        result = cluster.run_command(*arguments, "--cluster", file_name, "--cert", "admin.pem", check=False)
        print(f"{file_name}: {' '.join(arguments[:3])} exited with {result.returncode}: {result.stderr.strip()[:260]}")
        return result.returncode == 0

    cluster.start_nodes(*list_node_names("tokyo", "london", "paris"))
    cluster.wait_until_healthy()
    files = {"tokyo": "cluster.toml", "london": "cluster.toml" if IS_CONTROL else "copy.toml"}
    shutil.copy(cluster.cluster_file, cluster.admin_directory / "copy.toml")
    addresses = {f"{site}-{number}": cluster.allocate_addresses(1) for site in files for number in (4, 5)}

    def add_node(site, number=4):
        return run_with_file(files[site], "node", "add", f"{site}-{number}", "--site", site, "--address", addresses[f"{site}-{number}"])

    if "--concurrent" in sys.argv:
        with concurrent.futures.ThreadPoolExecutor(2) as executor:
            list(executor.map(add_node, files))
    else:
        for site, other_sites in (("tokyo", ["london"]), ("london", ["tokyo", "paris"])):
            cluster.stop_nodes(*list_node_names(*other_sites))
            add_node(site)
            cluster.start_nodes(*list_node_names(*other_sites))
            wait_until(lambda: all(status["reachable"] and not status.get("suspension") and not status.get("leaderless_shards")
                                   for status in cluster.get_status().values()), "all sites serve")
    for site in files:
        add_node(site)
    for site in files:
        run_with_file(files[site], "node", "remove", f"{site}-4")
    report_result("a later node add succeeds with one of the files", any(add_node(site, 5) for site in files), True)
    cluster.stop_nodes(*list_node_names("paris"), signal_number=signal.SIGKILL)
    report_result("site remove of the lost paris succeeds with one of the files", any(run_with_file(name, "site", "remove", "paris", "--accept-loss") for name in files.values()), True)


run_scenario(check_membership_commands, ["tokyo", "london", "paris"], timeout_s=200)
