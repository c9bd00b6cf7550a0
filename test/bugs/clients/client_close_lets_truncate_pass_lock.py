"""Client.Close releases a file's lock while it saves other files. File.Truncate then still succeeds, and destroys the next holder's save.

There is no fault. With --control, the first holder calls WriteAt instead.
"""
from clients_common import IS_CONTROL, PROGRAM, build_go_program, report_check, run_check, run_command

SOURCE = r'''
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"

	"github.com/guhl-pictures/roamfs/client"
)

func requireValue[T any](value T, err error) T {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	first := requireValue(client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{}))
	second := requireValue(client.Dial(client.Config{ClusterFile: os.Args[3], CertificateFile: os.Args[4]}, client.Options{}))
	firstFile := requireValue(first.OpenFile(ctx, "shot/state", os.O_RDWR, 0))
	secondFile := requireValue(second.OpenFile(ctx, "shot/state", os.O_RDWR, 0))
	requireSuccess(firstFile.Lock(ctx, client.LockExclusive))
	frame := make([]byte, 16<<20)
	rand.Read(frame)
	requireValue(requireValue(first.OpenFile(ctx, "shot/frame", os.O_RDWR, 0)).Write(frame))
	closeResult := make(chan error)
	go func() { closeResult <- first.Close(ctx) }()

	requireSuccess(secondFile.Lock(ctx, client.LockExclusive))
	requireValue(secondFile.WriteAt([]byte("saved"), 0))
	requireSuccess(secondFile.Sync())
	var err error
	if os.Args[5] == "True" {
		_, err = firstFile.WriteAt([]byte("stale"), 0)
	} else {
		err = firstFile.Truncate(0)
	}
	closeErr := <-closeResult
	fmt.Printf("change: %v, Client.Close: %v\n%s", err, closeErr, requireValue(second.ReadFile(ctx, "shot/state")))
}
'''


def check_close(simulation):
    shot = simulation.get_mount_path("vancouver") / "shot"
    shot.mkdir()
    for name in ("state", "frame"):
        (shot / name).write_text("old")
    run_command(PROGRAM, "hold", shot, "--at", "vancouver")
    simulation.run_sim("link", "vancouver", "tokyo", "--rtt", "40ms", "--mbit", "100")
    program = build_go_program(SOURCE, simulation.work_directory / "program")
    results, content = run_command(program, *simulation.get_client_files("tokyo"), *simulation.get_client_files("vancouver"), IS_CONTROL).split("\n")
    report_check(content == "saved", f"content under the second holder's lock ({results})", repr(content), "'saved'")


run_check(check_close)
