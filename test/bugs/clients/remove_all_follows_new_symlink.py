"""Client.RemoveAll deletes saved files outside its tree if a subdirectory is replaced by a symbolic link meanwhile.

A shot has a private copy of the library's textures, which another site replaces by a link to the library. There is no fault.
--control uses os.RemoveAll on a mount, with the same replacement.
"""
import os
import subprocess
import time

from clients_common import IS_CONTROL, PROGRAM, build_go_program, report_check, require_condition, run_check, run_command

ASSET_COUNT = 12
SOURCE = r'''
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/guhl-pictures/roamfs/client"
)

func main() {
	if len(os.Args) == 2 {
		fmt.Println("os.RemoveAll:", os.RemoveAll(os.Args[1]))
		return
	}
	roamfs, err := client.Dial(client.Config{ClusterFile: os.Args[1], CertificateFile: os.Args[2]}, client.Options{})
	if err != nil {
		panic(err)
	}
	defer roamfs.Close(context.Background())
	fmt.Println("Client.RemoveAll:", roamfs.RemoveAll(context.Background(), "show/shot"))
}
'''


def check_library(simulation):
    program = build_go_program(SOURCE, simulation.work_directory / "program")
    show = simulation.get_mount_path("vancouver") / "show"
    library, textures = show / "library", show / "shot/textures"
    for directory in library, textures:
        for index in range(ASSET_COUNT):
            (directory / f"asset{index}").mkdir(parents=True)
            (directory / f"asset{index}" / f"{directory.name}.tx").write_text("saved")
    run_command(PROGRAM, "hold", show, "--at", "vancouver")
    arguments = [simulation.get_mount_path("tokyo") / "show/shot"] if IS_CONTROL else simulation.get_client_files("tokyo")
    removal = subprocess.Popen([program, *arguments])
    simulation.cleanup.callback(removal.kill)
    while len(os.listdir(textures)) == ASSET_COUNT:
        require_condition(removal.poll() is None, "the removal ended without a change")
        time.sleep(0.1)
    textures.rename(show / "old-textures")
    textures.symlink_to("../library")
    removal.wait(120)
    file_count = len(list(library.glob("*/library.tx")))
    report_check(file_count == ASSET_COUNT, "files in the library, which was never below the removed path", file_count, ASSET_COUNT)


run_check(check_library)
