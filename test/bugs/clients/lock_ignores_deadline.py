"""File.Lock ignores the end of its context behind the client's other lock calls on that file. There is no fault.

--cut uses one call during a cut instead. --control uses one call and no cut.
"""
import subprocess
import sys

from clients_common import IS_CONTROL, build_go_program, report_check, require_condition, run_check

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/client"
)

func main() {
	roamfs, err := client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{})
	if err != nil {
		panic(err)
	}
	callCount, _ := strconv.Atoi(os.Args[3])
	files := make([]*client.File, callCount)
	for index := range files {
		if files[index], err = roamfs.Open(context.Background(), "asset"); err != nil {
			panic(err)
		}
	}
	fmt.Println("ready")
	fmt.Scanln()
	startTime := time.Now()
	ctx, cancel := context.WithTimeout(context.Background(), 500*time.Millisecond)
	defer cancel()
	var calls sync.WaitGroup
	for _, file := range files {
		calls.Go(func() { file.Lock(ctx, client.LockShared) })
	}
	calls.Wait()
	fmt.Printf("%.1f\n", time.Since(startTime).Seconds())
}
'''


def check_deadline(simulation):
    has_cut = "--cut" in sys.argv and not IS_CONTROL
    program = build_go_program(SOURCE, simulation.work_directory / "program")
    (simulation.get_mount_path("vancouver") / "asset").write_text("content")
    process = subprocess.Popen([program, *simulation.get_client_files("tokyo"), "1" if has_cut or IS_CONTROL else "100"],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    simulation.cleanup.callback(process.kill)
    require_condition(process.stdout.readline() == "ready\n", "the client has not opened the file")
    if has_cut:
        simulation.run_sim("partition", "vancouver", "tokyo")
    seconds = float(process.communicate("\n", timeout=60)[0])
    report_check(seconds < 1.5, "seconds of the longest Lock with a deadline of 0.5 s", seconds, "below 1.5")


run_check(check_deadline)
