"""A node is killed just after it has joined on an empty disk, and returns with its original. The site stays under-replicated (the rest of bug 228).

One peer is paused for 50 ms at the join, so that only the other meets the replacement. With --no-pause the time of the kill alone decides that.
With --control the replacement runs for 1 s, and both peers meet it.
"""
from operator_common import *

ROUND_COUNT, JOIN_MESSAGE = 12, b"joining the site under a new incarnation"


def check_recovery(cluster):
    def list_under_replicated_shards():
        site = cluster.get_status().get("tokyo", {})
        return site["under_replicated_shards"] or [] if site.get("reachable") else ["unreachable"]

    names = list_node_names("tokyo")
    cluster.start_nodes(*names)
    for round_index in range(ROUND_COUNT):
        cluster.wait_until_healthy()
        name, peer = random.sample(names, 2)
        directory = cluster.get_data_directory(name)
        cluster.stop_nodes(name)
        os.rename(directory, f"{directory}.original")
        time.sleep(2)
        with open(cluster.directory / "logs" / f"{name}.log", "rb", buffering=0) as log_file:
            log_file.seek(0, os.SEEK_END)
            cluster.start_nodes(name)
            wait_until(lambda: JOIN_MESSAGE in log_file.read(), f"{name} joins", 30, 0)
        if "--no-pause" in sys.argv:
            time.sleep(random.uniform(0, 0.002))
        else:
            time.sleep(1) if IS_CONTROL else None
            cluster.nodes[peer].send_signal(signal.SIGSTOP)
            time.sleep(random.choice((0.002, 0.01, 0.05)))
        cluster.stop_nodes(name, signal_number=signal.SIGKILL)
        cluster.nodes[peer].send_signal(signal.SIGCONT)
        shutil.rmtree(directory)
        os.rename(f"{directory}.original", directory)
        time.sleep(1)
        cluster.start_nodes(name)
        time.sleep(2)
        if not poll_until(lambda: not list_under_replicated_shards(), 45):
            print(f"round {round_index}, node {name}, peer {peer}\n{cluster.run_admin_command('status', check=False).stdout}")
            break
    report_result("under-replicated shards 45 s after the original's start", shards := list_under_replicated_shards(), [])
    if shards:
        cluster.stop_nodes(name)
        shutil.rmtree(directory)
        cluster.start_nodes(name)
        time.sleep(2)
        print("healthy after the node is emptied:", poll_until(lambda: not list_under_replicated_shards(), 30))


run_scenario(check_recovery, ["tokyo"])
