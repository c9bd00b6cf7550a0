"""One flipped bit in the extent index of node 1 keeps the rebuild of node 2 from ending, and that keeps node 1 from exiting.

The site is `healthy`, and node 2 gets an empty disk. Its catch-up needs the extent logs of both other voters, and that of node 1
has a damaged block. Node 1 stays as `degraded` until node 2 is complete, and its message says to keep its directory while a shard
is copying file data. So the site stays under-replicated for good, although node 3 has everything.

--control: no bit is flipped.
"""
import glob

from storage_common import *

DAMAGED_NODE, REPLACED_NODE = f"{SITE}-1", f"{SITE}-2"
# The fraction of the table's length at which the rows of the extent log are.
DAMAGE_POSITION = 0.2


def replace_disk(simulation, node):
    simulation.run_sim("node", "kill", node, check=False)
    simulation.run_sim("node", "wipe", node)
    simulation.run_sim("node", "start", node)


def run_scenario(simulation):
    simulation.start_cluster(shard_count=1)
    simulation.save_files("shot", 600, 70_000)
    time.sleep(5)  # The cursors of anti-entropy reach the ends of the logs.
    simulation.run_sim("down")
    simulation.run_sim("up", "--detach")  # The start flushes the index.
    time.sleep(3)
    if not IS_CONTROL:
        with open(max(glob.glob(f"{simulation.get_data_directory(DAMAGED_NODE)}/extents/index/*.sst"), key=os.path.getsize), "r+b") as file:
            offset = int(os.fstat(file.fileno()).st_size * DAMAGE_POSITION)
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    require_condition(simulation.wait_until_healthy(30), "the site is not healthy before the disk replacement")

    replace_disk(simulation, REPLACED_NODE)
    wait_until(lambda: simulation.get_healthy_status() or not simulation.is_node_running(DAMAGED_NODE), 40)
    if not simulation.is_node_running(DAMAGED_NODE):
        replace_disk(simulation, DAMAGED_NODE)
        simulation.wait_until_healthy(20)
    report_result("shards that are copying file data 40 s after the disk replacement", simulation.get_site_status()["shards_copying_extents"], [])
    print(simulation.run_admin("status").stdout, simulation.read_log(REPLACED_NODE).splitlines()[-1])


run_reproduction(run_scenario)
