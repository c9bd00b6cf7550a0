#!/usr/bin/env python3
"""In a cut of 10 minutes, a live mount loses its writes and its lock although nobody uses the file (G23, G24, B13).

tokyo holds a flock on a file of vancouver, saves it twice, and writes again. The link fails. vancouver's audit of the
overwritten extent finds the write lease and starts a watch, which fences the mount after 10 minutes.
With --control, the saved content is small, so it has no extent to audit. Each run takes 11 minutes.
"""
import fcntl, multiprocessing, os, time
from pathlib import Path
from history_common import MIB, report_result, run_reproduction

CUT_DURATION = 630


def get_outcome(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return error.strerror


def run_writer(path, saved_length, connection):
    """It runs in its own process, because each subprocess would close, and thereby save, a copy of the descriptor."""
    descriptor = os.open(path, os.O_RDWR)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    for content in (b"a", b"b"):
        os.pwrite(descriptor, content * saved_length, 0)
        os.fsync(descriptor)
    os.pwrite(descriptor, b"last", 0)
    connection.send("written")
    for _ in range(2):
        connection.recv()
        connection.send(get_outcome(os.fsync, descriptor))
    connection.send(get_outcome(fcntl.flock, descriptor, fcntl.LOCK_UN))


def check_promise(simulation, is_control):
    directory = Path(simulation.get_mount_point("vancouver-1"), "shot")
    directory.mkdir(), (directory / "scene").touch()
    simulation.run_roamfs("hold", directory, "--at", "vancouver").check_returncode()
    connection, writer_connection = multiprocessing.Pipe()
    multiprocessing.Process(target=run_writer, args=(f"{simulation.get_mount_point('tokyo-1')}/shot/scene", 100 if is_control else MIB, writer_connection), daemon=True).start()
    if not connection.poll(30) or connection.recv() != "written":
        raise RuntimeError("the writer did not start within 30 s")
    simulation.run_sim("partition", "vancouver", "tokyo")
    deadline = time.monotonic() + CUT_DURATION
    connection.send("fsync")
    if (outcome := connection.recv()) != "No route to host":
        raise RuntimeError(f"fsync in the cut gave {outcome!r}, expected a refusal")
    time.sleep(deadline - time.monotonic())
    simulation.run_sim("heal")
    time.sleep(5)
    connection.send("fsync")
    for log in (simulation.directory / "sim/logs").glob("node-*"):
        print("".join(line for line in log.open() if "fencing" in line), end="")
    return all([report_result("fsync after the heal", connection.recv(), "ok"), report_result("unlock after the heal", connection.recv(), "ok"),
                report_result("first bytes at vancouver", (directory / "scene").read_bytes()[:4], b"last")])


run_reproduction(check_promise, node_counts=(3, 3), mounts_per_site=1, shard_count=1)
