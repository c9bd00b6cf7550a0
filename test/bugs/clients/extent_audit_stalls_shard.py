"""The background audit of files with many slices stalls their shard, so calls are refused with no fault and no other load.

Each audit request decodes all slices of its files on the shard's goroutine, and scans them once per claim. One client
writes three files within docs/limits.md, one after the other. Then another file is saved for 70 s. It takes 2 to 3 minutes.

With --control the files have the same 2,048 saves, without the 500,000 slices before them.
"""
import subprocess
import time

from clients_common import IS_CONTROL, build_go_program, report_check, require_condition, run_check

WRITER_SOURCE = r'''
package main

import (
	"context"
	"os"
	"strconv"

	"github.com/guhl-pictures/roamfs/client"
)

func requireSuccess(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	ctx := context.Background()
	roamfs, err := client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{})
	requireSuccess(err)
	file, err := roamfs.Create(ctx, os.Args[5])
	requireSuccess(err)
	sliceCount, _ := strconv.Atoi(os.Args[3])
	extentCount, _ := strconv.Atoi(os.Args[4])
	for step := range sliceCount + extentCount {
		index := (step + sliceCount) % (sliceCount + extentCount) // The end comes first, while saves are cheap.
		_, err := file.WriteAt([]byte{1}, int64(index+2)<<16)
		requireSuccess(err)
		if index%4096 == 0 || index >= sliceCount {
			requireSuccess(file.Sync()) // Each save stores one extent.
		}
	}
	requireSuccess(file.Close())
	requireSuccess(roamfs.Close(ctx))
}
'''
SLICE_COUNT, EXTENT_COUNT = 0 if IS_CONTROL else 500_000, 2048
FILE_COUNT, MAX_SAVE_SECONDS, MEASUREMENT_SECONDS = 3, 5, 70


def check_audit(simulation):
    directory = simulation.get_mount_path("vancouver") / "shot"
    directory.mkdir()
    writer = build_go_program(WRITER_SOURCE, simulation.work_directory / "writer")
    for index in range(FILE_COUNT):
        arguments = [writer, *simulation.get_client_files("vancouver"), str(SLICE_COUNT), str(EXTENT_COUNT), f"/shot/cache-{index}"]
        result = subprocess.run(arguments, capture_output=True, text=True, timeout=300)
        is_refused = "no route to host" in result.stderr
        require_condition(is_refused or result.returncode == 0, f"the writer failed: {result.stderr}")
        report_check(not is_refused, f"saves of file {index}", "EHOSTUNREACH" if is_refused else "no error", "no error")
        if is_refused:
            return
    deadline, longest_seconds, errors, has_failed = time.monotonic() + MEASUREMENT_SECONDS, 0, [], False
    while (start := time.monotonic()) < deadline:
        try:
            (directory / "log").write_text("content")
        except OSError as error:
            errors.append(error.strerror)
        seconds = time.monotonic() - start
        longest_seconds = max(longest_seconds, seconds)
        if seconds > 1:
            print(f"{time.strftime('%T')} a save took {seconds:.1f} s", flush=True)
        if not has_failed and (has_failed := bool(errors) or seconds > MAX_SAVE_SECONDS):
            deadline = time.monotonic() + 5
        time.sleep(0.2)
    report_check(not errors, "failed saves of another file", f"{len(errors)} {set(errors) or ''}", 0)
    report_check(longest_seconds <= MAX_SAVE_SECONDS, "longest save", f"{longest_seconds:.1f} s", f"at most {MAX_SAVE_SECONDS} s")


run_check(check_audit, "--sites", "1", "--shards", "4")
