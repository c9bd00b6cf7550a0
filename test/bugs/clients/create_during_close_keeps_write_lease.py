"""Client.Create succeeds while Client.Close saves another file, and Close returns nil with the new file's write lease still held.

Each such file then stalls its first reader for 3 s. There is no fault. With --control, the files are created before Close.
"""
import time

from clients_common import IS_CONTROL, PROGRAM, build_go_program, report_check, run_check, run_command

SOURCE = r'''
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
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
	ctx := context.Background()
	roamfs := requireValue(client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{}))
	createFiles := func() {
		for index := range 6 {
			roamfs.Create(ctx, fmt.Sprint("shot/log-", index)) // An error is correct during Close.
		}
	}
	if os.Args[3] == "True" {
		createFiles()
	}
	frame := make([]byte, 16<<20)
	rand.Read(frame)
	requireValue(requireValue(roamfs.OpenFile(ctx, "shot/frame", os.O_RDWR, 0)).Write(frame))
	closeResult := make(chan error)
	go func() { closeResult <- roamfs.Close(ctx) }()
	if time.Sleep(100 * time.Millisecond); os.Args[3] != "True" {
		createFiles()
	}
	fmt.Print(<-closeResult)
}
'''


def check_close(simulation):
    shot = simulation.get_mount_path("vancouver") / "shot"
    shot.mkdir()
    (shot / "frame").write_text("old")
    run_command(PROGRAM, "hold", shot, "--at", "vancouver")
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "40ms", "--mbit", "100")
    program = build_go_program(SOURCE, simulation.work_directory / "program")
    result = run_command(program, *simulation.get_client_files("tokyo"), IS_CONTROL)
    start = time.monotonic()
    file_count = len([path.read_bytes() for path in shot.glob("log-*")])
    duration = time.monotonic() - start
    report_check(duration < 2.5, f"time to read {file_count} empty files after Client.Close returned {result}", f"{duration:.1f} s", "under 2.5 s")


run_check(check_close)
