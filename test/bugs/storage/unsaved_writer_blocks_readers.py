"""A mount that cannot store its file data keeps its write lease, and all other mounts hang on that file without a limit.

Two of tokyo's six nodes are down, so saves there are refused if their extents hash to those nodes. A tokyo mount has
appended to a file of vancouver, whose nodes and links are all up. At vancouver, stat and read of that file and `ls -l` of
its directory neither return nor are refused.
With --success, the commands must also succeed.
Control: the same two nodes are down, and tokyo has not written.
"""
from storage_common import *

SHARD_COUNT, CALL_TIMEOUT = 2, int(os.environ.get("CALL_TIMEOUT", 30))


def get_location(path):
    return json.loads(subprocess.run([PROGRAM, "where", path, "--json"], capture_output=True, text=True, check=True).stdout)


def check_readers(simulation):
    simulation.start_cluster(site_count=2, node_count=6, shard_count=SHARD_COUNT)
    require_condition(simulation.wait_until_healthy(60, "tokyo"), "tokyo is not healthy")
    writer_root = simulation.get_mount_path("tokyo-1")
    # The groups of the two shards are on disjoint nodes. That of the root directory keeps its majority.
    write_file(f"{simulation.mount_path}/log", os.urandom(1 << 20))
    subprocess.run([PROGRAM, "hold", f"{simulation.mount_path}/log", "--at", SITE], check=True, capture_output=True)
    root_nodes = [node.replace(SITE, "tokyo") for node in get_location(simulation.mount_path)["replicas"]]
    failed_nodes = [node for node in (f"tokyo-{index}" for index in range(1, 7)) if node not in root_nodes][:2]
    for node in failed_nodes:
        simulation.run_sim("node", "kill", node)
    time.sleep(6)
    print("down:", failed_nodes, "tokyo's shards without a leader:", simulation.get_site_status("tokyo")["leaderless_shards"])
    os.stat(f"{writer_root}/log")
    for _ in range(0 if IS_CONTROL else 20):
        try:
            with open(f"{writer_root}/log", "ab") as file:
                file.write(os.urandom(100_000))
        except OSError as error:
            print("tokyo's append:", error.strerror)
            break
    else:
        require_condition(IS_CONTROL, "no append was refused")
    commands = (["stat", "log"], ["cat", "log"], ["ls", "-l"])
    processes = [subprocess.Popen(command, cwd=simulation.mount_path, stdout=subprocess.DEVNULL) for command in commands]
    start_time = time.monotonic()
    wait_until(lambda: all(process.poll() is not None for process in processes), CALL_TIMEOUT)
    for command, process in zip(commands, processes):
        outcome = "still waiting" if process.poll() is None else "returned"
        report_result(f"`{' '.join(command)}` at {SITE} after {time.monotonic() - start_time:.0f} s", outcome, "returned")
        if "--success" in sys.argv:
            report_result(f"exit status of {command[0]}", process.poll(), 0)
    for node in failed_nodes:
        simulation.run_sim("node", "start", node)
    print("exit codes after the start of the nodes:", [process.wait(60) for process in processes])


run_reproduction(check_readers, CALL_TIMEOUT + 200)
