"""A directory that the Go client has open loses its entries some time after a Seal, although open descriptors keep the previous tree.

With --control, Seal takes a snapshot instead.
"""
import os
import shutil
from pathlib import Path

from clients_common import IS_CONTROL, check_equal, run_check, run_command

SOURCE_CODE = r'''
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/guhl-pictures/roamfs/client"
)

func requireResult[Result any](result Result, err error) Result {
	if err != nil {
		panic(err)
	}
	return result
}

func main() {
	ctx := context.Background()
	roamfs := requireResult(client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{}))
	requireResult(0, roamfs.Mkdir(ctx, "library", 0o755))
	requireResult(0, roamfs.WriteFile(ctx, "library/asset", []byte("content"), 0o644))
	directory := requireResult(roamfs.Open(ctx, "library"))
	if os.Args[3] == "True" {
		requireResult(0, roamfs.Seal(ctx, "library", client.SealOptions{As: "snapshot"}))
	} else {
		requireResult(0, roamfs.Seal(ctx, "library", client.SealOptions{}))
	}
	for startTime := time.Now(); time.Since(startTime) < 95*time.Second; time.Sleep(time.Second) {
		requireResult(directory.Seek(0, io.SeekStart))
		entries, listErr := directory.ReadDir(-1)
		if _, statErr := directory.Stat(); listErr != nil || statErr != nil || len(entries) != 1 {
			fmt.Printf("%d entries, errors %v and %v, after %.0f s", len(entries), listErr, statErr, time.Since(startTime).Seconds())
			return
		}
	}
	fmt.Print("no error")
}
'''


def build_go_program(output_directory):
    repository = Path(os.environ["ROAMFS_SOURCE"]).resolve()
    output_directory.mkdir()
    module_line, requirements = (repository / "go.mod").read_text().split("\n", 1)
    module = module_line.split()[1]
    (output_directory / "go.mod").write_text(f"module reproduction\n{requirements}\nrequire {module} v0.0.0\nreplace {module} => {repository}\n")
    shutil.copy(repository / "go.sum", output_directory)
    (output_directory / "main.go").write_text(SOURCE_CODE)
    run_command("go", "build", "-o", "program", ".", cwd=output_directory)
    return output_directory / "program"


def check_open_directory(simulation):
    program = build_go_program(simulation.work_directory / "program")
    client_files = [simulation.directory / "private" / f"mount-tokyo-1.{suffix}" for suffix in ("toml", "pem")]
    check_equal("ReadDir and Stat of the open directory", run_command(program, *client_files, IS_CONTROL, timeout=110).stdout, "no error")


run_check(check_open_directory, timeout_seconds=118)
