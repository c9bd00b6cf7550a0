"""`restore` leaves its staging directory after SIGHUP, or if its output has no reader. --control sends SIGTERM, and reads the output."""
import fcntl
import os
import signal
import subprocess

from operator_common import IS_CONTROL, PROGRAM, list_node_names, report_result, run_scenario

FILE_COUNT = 300


def check_restores(cluster):
    cluster.start_nodes(*list_node_names("tokyo"))
    cluster.wait_until_healthy()
    root = cluster.start_mount("tokyo", "tokyo")
    (root / "snapshot").mkdir()
    for index in range(FILE_COUNT):
        (root / "snapshot" / f"{index:0250}").touch()
    cluster.run_command("seal", root / "snapshot")
    for case in "pipe", "hangup", "nohup":
        (target := root / case).mkdir()
        reader, writer = os.pipe()
        fcntl.fcntl(writer, fcntl.F_SETPIPE_SZ, 4096)  # The command cannot end before its output is read.
        disposition = "--ignore-signal=HUP" if case == "nohup" else "--default-signal=HUP"
        process = subprocess.Popen(["env", disposition, PROGRAM, "restore", root / "snapshot", target], stdout=writer)
        os.close(writer)
        with open(reader, "rb", 0) as output:
            output.read(1)
            if case != "pipe":
                process.send_signal(signal.SIGTERM if IS_CONTROL and case == "hangup" else signal.SIGHUP)
            if case != "pipe" or IS_CONTROL:
                output.read()
        process.wait(60)
        report_result(f"{case}: staging directories", len(list(target.glob(".roamfs-restore-*"))), 0)
        if case != "hangup":
            report_result(f"{case}: exit status and restored files", (process.returncode, len(list(target.glob("0*")))), (0, FILE_COUNT))


run_scenario(check_restores, ["tokyo"])
