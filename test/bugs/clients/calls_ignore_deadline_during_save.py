"""Client.Truncate, Chtimes and Close ignore their context while another goroutine's call on the file waits for a slow save.

The link has 20 Mbit/s, the save 40 MiB, and each context a timeout of 1 s. There is no fault. With --control, the save has 1 MiB.
"""
from clients_common import IS_CONTROL, PROGRAM, build_go_program, report_check, run_check, run_command

SOURCE = r'''
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/guhl-pictures/roamfs/client"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func main() {
	const path = "shot/frame"
	saver := requireValue(client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{}))
	other := requireValue(client.Dial(client.Config{ClusterFile: os.Args[3], CertificateFile: os.Args[4]}, client.Options{}))
	otherFile := requireValue(other.OpenFile(context.Background(), path, os.O_RDWR, 0))
	file := requireValue(saver.OpenFile(context.Background(), path, os.O_RDWR, 0))
	frame := make([]byte, requireValue(strconv.Atoi(os.Args[5]))<<20)
	rand.Read(frame)
	requireValue(file.Write(frame))
	go file.Sync()
	go otherFile.WriteAt([]byte("header"), 0)
	time.Sleep(200 * time.Millisecond)
	var calls sync.WaitGroup
	for name, call := range map[string]func(context.Context) error{
		"Truncate": func(ctx context.Context) error { return saver.Truncate(ctx, path, int64(len(frame))) },
		"Chtimes":  func(ctx context.Context) error { return saver.Chtimes(ctx, path, time.Now(), time.Now()) },
		"Close":    other.Close,
	} {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), time.Second)
			defer cancel()
			start := time.Now()
			call(ctx)
			fmt.Println(name, time.Since(start).Seconds())
		})
	}
	calls.Wait()
}
'''


def check_deadlines(simulation):
    shot = simulation.get_mount_path("vancouver") / "shot"
    shot.mkdir()
    (shot / "frame").write_text("old")
    run_command(PROGRAM, "hold", shot, "--at", "vancouver")
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "40ms", "--mbit", "20")
    program = build_go_program(SOURCE, simulation.work_directory / "program")
    output = run_command(program, *simulation.get_client_files("tokyo"), *simulation.get_client_files("vancouver"), 1 if IS_CONTROL else 40)
    for name, duration in map(str.split, output.splitlines()):
        report_check(float(duration) < 5, f"duration of {name} with a timeout of 1 s", f"{float(duration):.1f} s", "about 1 s")


run_check(check_deadlines)
