#!/usr/bin/env python3
"""Go clients that have been closed must not delay changes after a leader change.

client.Close "gives up all leases and locks, so that other clients need not wait for them to expire". docs/guarantees.md
permits a wait of 3 s after a failover only "while a mount hangs".

Load: a service opens 40 clients on one Connection, stats a file with each, and closes each. The Connection stays open.
Trigger: 5 s later, the leader is stopped with SIGTERM. No process hangs.
With --control, the service closes its Connection after the burst. The script needs Go and the source in $ROAMFS_SOURCE.
"""
import json
import os
import signal
import subprocess
import time

from recovery_common import Cluster, log_message, parse_arguments, report_result, write_file

MAX_SECONDS = 2
SERVICE_SOURCE = """package main

import (
	"bufio"
	"context"
	"fmt"
	"os"

	"github.com/guhl-pictures/roamfs/client"
)

func checkError(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	var connection *client.Connection
	var err error
	for input := bufio.NewScanner(os.Stdin); input.Scan(); fmt.Println("done") {
		if connection == nil {
			connection, err = client.Connect(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]})
			checkError(err)
		}
		for range 40 {
			job := connection.NewClient(client.Options{})
			_, err = job.Stat(context.Background(), "/input")
			checkError(err)
			checkError(job.Close(context.Background()))
		}
		if input.Text() == "disconnect" {
			connection.Close()
			connection = nil
		}
	}
}
"""


def build_service(directory):
    source = os.path.abspath(os.environ["ROAMFS_SOURCE"])
    write_file(directory + "/main.go", SERVICE_SOURCE.encode())
    write_file(directory + "/overlay.json", json.dumps({"Replace": {source + "/cmd/service/main.go": directory + "/main.go"}}).encode())
    subprocess.run(["go", "build", "-overlay", directory + "/overlay.json", "-o", directory + "/service", "./cmd/service"], cwd=source, check=True)
    return directory + "/service"


def is_leader(cluster, name):
    site = json.loads(cluster.run_command("status", "--json", *cluster.get_admin_flags())[1])["sites"][0]
    return any("node-" + node["id"] == name and node["leaders"] for node in site["nodes"])


def main():
    arguments = parse_arguments(__doc__)
    with Cluster("--sites", 1, "--shards", 1, timeout=110) as cluster:
        processes, root = cluster.get_processes(), cluster.get_mount_path("vancouver-1")
        mount = processes["mount-vancouver-1"]
        write_file(root + "/input", b"x")
        os.mkdir(root + "/other")
        service = subprocess.Popen([build_service(cluster.root), mount["cluster_file"], mount["cert_file"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        time.sleep(3)
        leader = next(name for name in processes if name.startswith("node-") and is_leader(cluster, name))
        print("disconnect" if arguments.control else "keep", file=service.stdin, flush=True)
        assert service.stdout.readline() == "done\n"
        time.sleep(5)
        os.kill(processes[leader]["pid"], signal.SIGTERM)
        save_seconds, end = 0, time.monotonic() + 4
        while (start := time.monotonic()) < end:
            write_file(root + "/other/file", b"x")
            save_seconds = max(save_seconds, time.monotonic() - start)
            time.sleep(0.05)
        service.communicate()
    log_message(f"longest save: {save_seconds:.2f} s")
    report_result([f"a save took {save_seconds:.2f} s although no mount hangs; expected under {MAX_SECONDS} s"] if save_seconds >= MAX_SECONDS else [])


if __name__ == "__main__":
    try:
        main()
    except Exception as error:
        print(f"ERROR: {error!r}")
        raise SystemExit(2)
