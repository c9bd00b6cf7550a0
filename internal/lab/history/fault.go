package history

import "fmt"

// FaultKind groups faults by the errors that they may cause.
type FaultKind string

// The kinds of fault.
const (
	// FaultTolerated may cause no error: at most one node or rack per site is lost, or a link is cut
	// while a third site can relay.
	FaultTolerated FaultKind = "tolerated"
	// FaultPartition separates the sites in Targets from all others, in one direction or both.
	FaultPartition FaultKind = "partition"
	// FaultSiteDown stops a majority of the nodes of the sites in Targets.
	FaultSiteDown FaultKind = "site_down"
	// FaultMountKill, FaultMountPause and FaultMountIsolate act on the mounts in Targets.
	FaultMountKill    FaultKind = "mount_kill"
	FaultMountPause   FaultKind = "mount_pause"
	FaultMountIsolate FaultKind = "mount_isolate"
	// FaultDiskFull fills the disks of the nodes in Targets, which are two of each site. It may cause only ENOSPC.
	FaultDiskFull FaultKind = "disk_full"
	// FaultClockJump steps a wall clock, and may cause no error. Targets has the process and its new offset.
	FaultClockJump FaultKind = "clock_jump"
)

// Fault is one injected fault. It begins after StartNs, and is undone before EndNs.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// Name says what was done, such as "node-wipe".
	Name    string   `json:"name"`
	Targets []string `json:"targets"`
	StartNs int64    `json:"start_ns"`
	EndNs   int64    `json:"end_ns"`
}

func (f *Fault) String() string {
	return fmt.Sprintf("[%s, %s] fault %s %v", FormatTime(f.StartNs), FormatTime(f.EndNs), f.Name, f.Targets)
}
