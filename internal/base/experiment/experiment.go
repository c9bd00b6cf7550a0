// Package experiment reads the switches of the prototypes in journal/save-cost.md from the environment.
package experiment

import (
	"os"
	"strconv"
)

// Each switch is off if its variable is not a positive integer.
var (
	Hold    = getSwitch("HOLD")    // log envelopes wait for the write in flight
	Pace    = getSwitch("PACE")    // microseconds from the start of a write to its completion callback
	Direct  = getSwitch("DIRECT")  // the log uses O_DIRECT and O_DSYNC
	Lazy    = getSwitch("LAZY")    // milliseconds that entries for the second follower wait
	Procs   = getSwitch("PROCS")   // GOMAXPROCS of a node
	GC      = getSwitch("GC")      // GOGC
	Readers = getSwitch("READERS") // limit of FUSE readers
	NoPoll  = getSwitch("NOPOLL")  // FUSE readers never poll
	Spin    = getSwitch("SPIN")    // microseconds that a third or later FUSE reader polls
)

func getSwitch(name string) int {
	value, _ := strconv.Atoi(os.Getenv(name))
	return value
}
