"""File.Lock with a context that has already ended fails, but has released the file's shared lock.

client/doc.go: "A call whose context has already ended sends nothing." With --control that call is left out.
"""
from clients_common import IS_CONTROL, build_go_program, report_check, run_check, run_command

SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/guhl-pictures/roamfs/client"
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func openLockedFile() *client.File {
	roamfs, err := client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{})
	requireSuccess(err)
	file, err := roamfs.OpenFile(context.Background(), "file", os.O_RDWR|os.O_CREATE, 0o644)
	requireSuccess(err)
	requireSuccess(file.Lock(context.Background(), client.LockShared))
	return file
}

func main() {
	first, second := openLockedFile(), openLockedFile()
	cancelled, cancel := context.WithCancel(context.Background())
	cancel()
	var err error
	if os.Args[3] != "True" {
		err = first.Lock(cancelled, client.LockExclusive)
	}
	fmt.Printf("%v\n%v", err, second.TryLock(client.LockExclusive))
}
'''


def check_lock(simulation):
    program = build_go_program(SOURCE, simulation.work_directory / "program")
    cancelled, other = run_command(program, *simulation.get_client_files("tokyo"), IS_CONTROL).split("\n")
    report_check("temporarily unavailable" in other, f"another client's exclusive lock after Lock returned '{cancelled}'", other, "EAGAIN")


run_check(check_lock)
