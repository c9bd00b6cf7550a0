"""Bug 731 remains if Client.Close runs while Lock still waits: the position is not withdrawn, and such positions keep later jobs from a free lock.

Five jobs a second each call Dial, Lock on a goroutine, and Client.Close after the lock or 5 s. One holder has the lock for 7 s.
There is no fault. With --control, each job cancels its Lock and waits for that before Client.Close.
"""
import fcntl
import subprocess
import time

from clients_common import IS_CONTROL, build_go_program, report_check, require_condition, run_check

SOURCE = r'''
package main

import (
	"context"
	"os"
	"time"

	"github.com/guhl-pictures/roamfs/client"
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	roamfs, err := client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{})
	requireSuccess(err)
	file, err := roamfs.Open(context.Background(), "lock")
	requireSuccess(err)
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	result := make(chan error, 1)
	go func() { result <- file.Lock(ctx, client.LockExclusive) }()
	select {
	case err := <-result:
		requireSuccess(err)
		requireSuccess(roamfs.Close(context.Background()))
	case <-time.After(5 * time.Second):
		if os.Args[3] == "True" {
			cancel()
			<-result
		}
		requireSuccess(roamfs.Close(context.Background()))
		os.Exit(1)
	}
}
'''
INTERVAL_SECONDS, HOLD_SECONDS, FREE_SECONDS = 0.2, 7, 25


def check_lock(simulation):
    arguments = [build_go_program(SOURCE, simulation.work_directory / "program"), *simulation.get_client_files("vancouver"), str(IS_CONTROL)]

    def start_jobs(duration):
        jobs = []
        for _ in range(round(duration / INTERVAL_SECONDS)):
            jobs.append(subprocess.Popen(arguments))
            time.sleep(INTERVAL_SECONDS)
        return jobs

    with open(simulation.get_mount_path("vancouver") / "lock", "w") as holder:
        fcntl.flock(holder, fcntl.LOCK_EX)
        early_jobs = start_jobs(HOLD_SECONDS)
    codes = [job.wait(60) for job in early_jobs + start_jobs(FREE_SECONDS)][len(early_jobs):]
    require_condition(set(codes) <= {0, 1}, f"the jobs exited with {set(codes)}")
    report_check(codes.count(1) == 0, f"timeouts among {len(codes)} jobs that started after the release", codes.count(1), 0)


run_check(check_lock)
