// Command roamfs runs, mounts, operates and simulates a roamfs cluster.
package main

import (
	"os"

	"github.com/guhl-pictures/roamfs/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:]))
}
