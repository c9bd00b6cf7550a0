#!/usr/bin/env python3
"""`roamfs chmod -R` on another site's tree must outlast a fault that causes no error of a system call (G15, G16).

A mount at tokyo repeats the command on 16 trees that london holds, 150 ms away. By default, the link between the two fails while paris can relay.
With --node, the gateway node of london or tokyo loses its power instead.
The next fault follows when the cluster is healthy. --control has the same faults, and runs coreutils' `chmod -R`.
"""
import threading

from storage_common import *

TREE_COUNT, MAX_FAULT_SECONDS = 16, 110


def inject_fault(cluster, round_index):
    if "--node" in sys.argv:
        links = json.loads(cluster.run_admin("status", "--json").stdout)["links"]
        nodes = [cluster.nodes[next(link["gateway"] for link in links if link["from"] == cluster.sites[round_index % 2])]]
        cluster.cut_power(nodes)
        time.sleep(3)
        cluster.restore_power(nodes)
    else:
        cluster.set_filter(cluster.make_cut(cluster.get_subnet("tokyo"), cluster.get_subnet("london")))
        time.sleep(3.5)
        cluster.set_filter([])
        time.sleep(3.5)


def reproduce(cluster):
    cluster.init_cluster({"tokyo": "---", "london": "---", "paris": "---"}, "--shards", "8")
    cluster.set_round_trip(0.15)
    cluster.start_cluster()
    tokyo, london = cluster.add_mount("tokyo"), cluster.add_mount("london")
    for tree in range(TREE_COUNT):
        for index in range(4):
            os.makedirs(f"{london.path}/shots/{tree}/{index}")
            write_file(f"{london.path}/shots/{tree}/{index}/file", b"content")
    london.run_roamfs("hold", f"{london.path}/shots", "--at", "london")
    errors, exit_codes, stop_event = [], [], threading.Event()

    def repeat_command(tree):
        while not stop_event.is_set():
            mode = f"{0o700 + random.randrange(0o100):o}"
            result = run_command(*([] if IS_CONTROL else [PROGRAM]), "chmod", "-R", mode, f"{tokyo.path}/shots/{tree}", check=False)
            exit_codes.append(result.returncode)
            if result.returncode:
                errors.append(next((line for line in result.stderr.splitlines() if "chmod:" in line), result.stderr).replace(tokyo.path, ""))

    threads = [threading.Thread(target=repeat_command, args=(tree,)) for tree in range(TREE_COUNT)]
    for thread in threads:
        thread.start()
    try:
        round_index, deadline = 0, time.monotonic() + MAX_FAULT_SECONDS
        while not errors and time.monotonic() < deadline:
            time.sleep(random.uniform(1, 2))
            inject_fault(cluster, round_index)
            require_condition(wait_until(cluster.is_healthy, 30), "the cluster is not healthy 30 s after the fault")
            round_index += 1
            log_event(f"after {round_index} faults, {len(errors)} of {len(exit_codes)} commands have failed")
    finally:
        stop_event.set()
        for thread in threads:
            thread.join()
    report_result("first errors of chmod -R", errors[:2], [])


run_reproduction(reproduce)
