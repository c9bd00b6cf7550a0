"""The first `stat` from another site of a file with many slices takes many seconds, and stalls saves of other files.

The file is within docs/limits.md. The link carries the inode many times, apparently once for each repeated request.
--slices N sets the number of slices (default 524,288), and --mbit N the bandwidth (default 50; 20 takes 3 minutes).

With --control the file has the same size and 1,000 slices.
"""
import concurrent.futures
import sys
import time

from clients_common import IS_CONTROL, PROGRAM, build_go_program, report_check, run_check, run_command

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
	file, err := roamfs.Create(ctx, os.Args[3])
	requireSuccess(err)
	requireSuccess(file.Truncate(1 << 36))
	sliceCount, _ := strconv.Atoi(os.Args[4])
	for index := range sliceCount {
		_, err := file.WriteAt([]byte{1}, int64(index+2)<<16)
		requireSuccess(err)
		if index%4096 == 0 {
			requireSuccess(file.Sync())
		}
	}
	requireSuccess(file.Close())
	requireSuccess(roamfs.Close(ctx))
}
'''
MAX_CALL_SECONDS = 5


def get_option(name, default):
    return int(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


def measure_call(call):
    """Return the duration of call and its error, or None."""
    start = time.monotonic()
    try:
        call()
    except OSError as error:
        return time.monotonic() - start, error.strerror
    return time.monotonic() - start, None


def check_stall(simulation):
    local, remote = (simulation.get_mount_path(site) / "shot" for site in ("vancouver", "tokyo"))
    local.mkdir()
    run_command(PROGRAM, "hold", local, "--at", "vancouver")
    writer = build_go_program(WRITER_SOURCE, simulation.work_directory / "writer")
    run_command(writer, *simulation.get_client_files("vancouver"), "/shot/cache", 1000 if IS_CONTROL else get_option("--slices", 524288))
    simulation.run_sim("link", "vancouver", "tokyo", "--mbit", get_option("--mbit", 50))
    (local / "log").write_text("first")
    time.sleep(2)

    def save_repeatedly(path):
        saves = []
        while not saves or not stat.done():
            saves.append(measure_call(lambda: path.write_text("next")))
            time.sleep(0.1)
        return saves

    with concurrent.futures.ThreadPoolExecutor(3) as executor:
        stat = executor.submit(measure_call, (remote / "cache").stat)
        saves_by_site = list(executor.map(save_repeatedly, (local / "log", remote / "remote-log")))
    print(simulation.run_sim("status").splitlines()[-1])
    seconds, error = stat.result()
    report_check(seconds < MAX_CALL_SECONDS and not error, "remote stat", f"{seconds:.1f} s, error {error}", f"under {MAX_CALL_SECONDS} s")
    for site, saves in zip(("the owner's site", "the other site"), saves_by_site):
        seconds, errors = max(seconds for seconds, _ in saves), [error for _, error in saves if error]
        report_check(seconds < MAX_CALL_SECONDS and not errors, f"longest save of another file from {site}", f"{seconds:.1f} s, errors {errors}", f"under {MAX_CALL_SECONDS} s")


run_check(check_stall)
