"""A timed-out Chmod of a directory takes effect after the same client has looked it up, opened it and read the old mode.

Lookups and opens settle the abandoned mutations of files only. With --control the path is a file.
"""
import json

from clients_common import IS_CONTROL, build_go_program, report_check, require_condition, run_check, run_command

PROGRAM_SOURCE = r'''
package main

import (
	"context"
	"encoding/json"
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
	ctx, path := context.Background(), os.Args[3]
	roamfs, err := client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{})
	requireSuccess(err)
	defer roamfs.Close(ctx)
	readMode := func() os.FileMode {
		file, err := roamfs.Open(ctx, path)
		requireSuccess(err)
		defer file.Close()
		info, err := file.Stat()
		requireSuccess(err)
		return info.Mode().Perm()
	}
	readMode()
	limited, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	err = roamfs.Chmod(limited, path, 0o777)
	firstMode := readMode()
	time.Sleep(time.Second)
	json.NewEncoder(os.Stdout).Encode(map[string]any{"has_failed": err != nil, "modes": []string{firstMode.String(), readMode().String()}})
}
'''
ROUND_COUNT = 8


def check_late_chmod(simulation):
    program = build_go_program(PROGRAM_SOURCE, simulation.work_directory / "program")
    paths = [simulation.get_mount_path("vancouver") / f"private-{index}" for index in range(ROUND_COUNT)]
    for path in paths:
        path.touch(0o700) if IS_CONTROL else path.mkdir(0o700)
    for node_number in (1, 2, 3):
        simulation.run_sim("node", "slow", f"vancouver-{node_number}", "--disk-delay", "30ms")
    results = [json.loads(run_command(program, *simulation.get_client_files("vancouver"), path.name)) for path in paths]
    require_condition(any(result["has_failed"] for result in results), "no Chmod has timed out")
    changed_modes = [result["modes"] for result in results if result["modes"][0] != result["modes"][1]]
    report_check(not changed_modes, "mode at the first Open after a timed-out Chmod, and 1 s later",
                 f"{len(changed_modes)} of {ROUND_COUNT} differ {changed_modes[:1]}", "equal modes")


run_check(check_late_chmod, "--sites", "1", "--shards", "4")
