"""A node that keeps voting with a damaged row refuses log entries after 64 MiB, and its shard then hangs.

Node 2 is down, and node 1 has one flipped bit. Node 1 stays as `degraded` so that the shard keeps its majority, but it applies
nothing. After 64 MiB of log entries it refuses further ones, while it still answers heartbeats. Saves then neither end nor are
refused. Node 2 then returns with an empty disk, and cannot join, because no change of members is committed.

--keep-disk: node 2 returns with its disk.
--control: no bit is flipped.
"""
import glob

from storage_common import *

DAMAGED_NODE, STOPPED_NODE = f"{SITE}-1", f"{SITE}-2"
FILE_COUNT, WRITER_COUNT, SAVE_COUNT, STALL_TIMEOUT = 100, 4, 400, 15
# The saves run in other processes, because a fork would block on the descriptor of a save that hangs.
WRITER_PROGRAM = """
import os, sys
for index in range(int(sys.argv[2])):
    with open(f"{sys.argv[1]}-{index}", "wb") as file:
        file.write(os.urandom(60_000)); file.flush(); os.fsync(file.fileno())
    print(index, flush=True)
"""


def run_saves(simulation, name, writer_count, save_count):
    """Return the number of finished saves, and "finished", "refused" or "hanging"."""
    log_path = f"{simulation.directory}/{name}.log"
    with open(log_path, "a") as log:
        writers = [
            subprocess.Popen([sys.executable, "-c", WRITER_PROGRAM, f"{simulation.mount_path}/shot/{name}-{index}", str(save_count)], stdout=log, stderr=subprocess.DEVNULL)
            for index in range(writer_count)]
    simulation.cleanup_actions.extend(writer.kill for writer in writers)
    wait_until(lambda: all(writer.poll() is not None for writer in writers) or time.time() - os.path.getmtime(log_path) > STALL_TIMEOUT, 120)
    exit_statuses = {writer.poll() for writer in writers}
    with open(log_path) as log:
        return len(log.readlines()), "hanging" if None in exit_statuses else "finished" if exit_statuses == {0} else "refused"


def run_scenario(simulation):
    simulation.start_cluster(shard_count=1)
    simulation.save_files("shot", FILE_COUNT, 10_000)
    simulation.run_sim("down")  # It flushes the state databases.
    path = max(glob.glob(f"{simulation.get_data_directory(DAMAGED_NODE)}/raft/state/*.blob"), key=os.path.getsize)
    if not IS_CONTROL:
        with open(path, "r+b") as file:
            offset = os.path.getsize(path) // 2
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
    simulation.run_sim("up", "--detach")
    require_condition(simulation.wait_until_healthy(30), "the site is not healthy after its restart")
    time.sleep(6)  # The leadership returns to node 1 after 5 s, and only the leader reads the damaged row.
    simulation.run_sim("node", "kill", STOPPED_NODE)
    for name in simulation.digests:
        with open(f"{simulation.mount_path}/{name}", "ab") as file:
            file.write(b"end")
    require_condition(IS_CONTROL or wait_until(lambda: simulation.get_node_status(DAMAGED_NODE).get("state") == "degraded", 10), "the damage was not read")

    expected_count = WRITER_COUNT * SAVE_COUNT
    report_result("saves of 60 kB while node 2 is down", run_saves(simulation, "first", WRITER_COUNT, SAVE_COUNT), (expected_count, "finished"))
    if "--keep-disk" not in sys.argv:
        simulation.run_sim("node", "wipe", STOPPED_NODE)
    simulation.run_sim("node", "start", STOPPED_NODE)
    time.sleep(15)
    report_result("saves 15 s after the start of node 2", run_saves(simulation, "second", 1, 1), (1, "finished"))
    print(simulation.run_admin("status").stdout)


run_reproduction(run_scenario)
