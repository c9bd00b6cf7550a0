"""`status` tells the operator to discard the disk of a damaged node exactly while the site needs its vote.

Node 2 has lost its disk and is down. Node 1 has one flipped bit, and stays as `degraded` because it is needed. Its line in `status`
says: "if `roamfs status` shows a leader for each shard of the site and none copying file data, move the data directory aside and
start the node". Both conditions hold, because node 1 is voting. The script follows that, and then gives node 2 a new disk.

--control: node 2 gets its new disk first, and node 1 exits by itself before the script follows the same advice.
"""
import glob

from storage_common import *

DAMAGED_NODE, STOPPED_NODE = f"{SITE}-1", f"{SITE}-2"


def run_scenario(simulation):
    simulation.start_cluster(shard_count=1)
    simulation.save_files("shot", 100, 10_000)
    simulation.run_sim("down")  # It flushes the state databases.
    data_directory = simulation.get_data_directory(DAMAGED_NODE)
    path = max(glob.glob(f"{data_directory}/raft/state/*.blob"), key=os.path.getsize)
    with open(path, "r+b") as file:
        offset = os.path.getsize(path) // 2
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    simulation.run_sim("up", "--detach")
    require_condition(simulation.wait_until_healthy(30), "the site is not healthy after its restart")
    time.sleep(6)  # The leadership returns to node 1 after 5 s, and only the leader reads the damaged row.
    simulation.run_sim("node", "kill", STOPPED_NODE)
    simulation.run_sim("node", "wipe", STOPPED_NODE)
    for name in simulation.digests:
        with open(f"{simulation.mount_path}/{name}", "ab") as file:
            file.write(b"end")
        simulation.digests[name] = hashlib.sha256(generate_content(name, 10_000) + b"end").digest()
    require_condition(wait_until(lambda: simulation.get_node_status(DAMAGED_NODE).get("state") == "degraded", 10), "the damage was not read")
    if IS_CONTROL:
        simulation.run_sim("node", "start", STOPPED_NODE)
        require_condition(wait_until(lambda: not simulation.is_node_running(DAMAGED_NODE), 30), "the damaged node has not exited")
    time.sleep(3)
    status, output = simulation.get_site_status(), simulation.run_admin("status").stdout
    print(output)
    is_advised = "move the data directory aside" in output
    if IS_CONTROL or is_advised and not status["leaderless_shards"] and not status["shards_copying_extents"]:
        simulation.run_sim("node", "kill", DAMAGED_NODE, check=False)
        os.rename(data_directory, f"{data_directory}.aside")
        simulation.run_sim("node", "start", DAMAGED_NODE, check=False)
    if not IS_CONTROL:
        simulation.run_sim("node", "start", STOPPED_NODE, check=False)
    simulation.wait_until_healthy(20)
    errors = simulation.find_unreadable_files(list(simulation.digests)[-8:])
    report_result("unreadable files of 8, 20 s after both nodes have started", f"{len(errors)} {sorted(set(errors.values()))}", "0 []")
    if errors:
        print(simulation.run_admin("status").stdout)
        simulation.run_sim("node", "kill", DAMAGED_NODE)
        shutil.rmtree(data_directory)
        os.rename(f"{data_directory}.aside", data_directory)
        simulation.run_sim("node", "start", DAMAGED_NODE, check=False)
        time.sleep(12)
        print("unreadable files of 8 with the old directory put back:", len(simulation.find_unreadable_files(list(simulation.digests)[-8:])))
        print(simulation.run_admin("status").stdout)


run_reproduction(run_scenario)
