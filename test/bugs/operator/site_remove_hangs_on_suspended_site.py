"""`site remove` is not refused while another site is suspended: it removes the site for good, and then hangs without output.

paris is lost. tokyo has started without its volumes, so it is suspended and "treated as cut off".

--control leaves tokyo its disks.
"""
from operator_common import *

COMMAND_TIMEOUT_S = 30


def run_removal(cluster):
    cluster.start_nodes(*list_node_names("london", "tokyo", "paris"))
    cluster.wait_until_healthy()
    time.sleep(3)
    cluster.stop_nodes(*list_node_names("tokyo", "paris"))
    if not IS_CONTROL:
        for name in list_node_names("tokyo"):
            shutil.rmtree(cluster.get_data_directory(name))
    cluster.start_nodes(*list_node_names("tokyo"))
    wait_until(lambda: ("serves" if IS_CONTROL else "outdated") in cluster.describe_site("tokyo"), "tokyo has checked its disks")
    try:
        result = cluster.run_admin_command("site", "remove", "paris", "--accept-loss", check=False, timeout_s=COMMAND_TIMEOUT_S)
        outcome = f"exit status {result.returncode}"
    except subprocess.TimeoutExpired as error:
        outcome = f"still running after {COMMAND_TIMEOUT_S} s, with the output {error.stderr or b''!r}"
    report_result("site remove paris", outcome, "any exit status", outcome.startswith("exit"))
    report_result("paris is removed", "paris" not in cluster.get_status(), IS_CONTROL)


run_scenario(run_removal, ["london", "tokyo", "paris"])
