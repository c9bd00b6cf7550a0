"""Bug 730 remains: a Create that is in progress at the start of Client.Close keeps its write lease, and its first reader waits 3 s.

In each round, a new client creates four files at once in a new directory, and is closed 0 to 200 ms later. There is no fault.
With --control, Client.Close waits for the calls of Create.
"""
from clients_common import IS_CONTROL, PROGRAM, build_go_program, report_check, require_condition, run_check, run_command

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/client"
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	reader, err := client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{})
	requireSuccess(err)
	connection, err := client.Connect(client.Config{ClusterFile: os.Args[3], CertificateFile: os.Args[4]})
	requireSuccess(err)
	for round := range 50 {
		directory, creator := fmt.Sprint("shot/", round), connection.NewClient(client.Options{})
		requireSuccess(reader.Mkdir(ctx, directory, 0o777))
		var creates, reads sync.WaitGroup
		for index := range 4 {
			creates.Go(func() { creator.Create(ctx, fmt.Sprint(directory, "/", index)) })
		}
		time.Sleep(time.Duration(round) * 4 * time.Millisecond)
		if os.Args[5] == "True" {
			creates.Wait()
		}
		requireSuccess(creator.Close(ctx))
		creates.Wait()
		for index := range 4 {
			reads.Go(func() {
				start := time.Now()
				if _, err := reader.ReadFile(ctx, fmt.Sprint(directory, "/", index)); err == nil {
					fmt.Println(time.Since(start).Seconds())
				}
			})
		}
		reads.Wait()
	}
}
'''


def check_leases(simulation):
    shot = simulation.get_mount_path("vancouver") / "shot"
    shot.mkdir()
    run_command(PROGRAM, "hold", shot, "--at", "vancouver")
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "30ms")
    program = build_go_program(SOURCE, simulation.work_directory / "program")
    output = run_command(program, *simulation.get_client_files("vancouver"), *simulation.get_client_files("tokyo"), IS_CONTROL, timeout=120)
    durations = list(map(float, output.split()))
    require_condition(durations, "no file was created")
    stall_count = sum(duration > 2.5 for duration in durations)
    report_check(stall_count == 0, f"first reads above 2.5 s among {len(durations)}", stall_count, 0)


run_check(check_leases)
