package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The values of DiskStatus.State.
const (
	DiskOnline  = "online"
	DiskOffline = "offline"
)

// DiskStatus is the state of one data directory of a node.
type DiskStatus struct {
	Path  string `json:"path"`
	State string `json:"state"`
	// Error is why the disk is offline.
	Error          string `json:"error,omitempty"`
	CapacityBytes  uint64 `json:"capacity_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
	ExtentBytes    uint64 `json:"extent_bytes"`
	// MissingBytes is the size of the replicas that an offline or replaced disk at Path had, and that the node has yet to copy again.
	MissingBytes uint64 `json:"missing_bytes"`
}

func summarizeDisks(disks []*pb.DiskStatus) []DiskStatus {
	statuses := []DiskStatus{}
	for _, disk := range disks {
		status := DiskStatus{
			Path: disk.Path, State: DiskOnline, Error: disk.Problem,
			CapacityBytes: disk.CapacityBytes, AvailableBytes: disk.AvailableBytes, ExtentBytes: disk.ExtentBytes, MissingBytes: disk.MissingBytes,
		}
		if disk.Problem != "" {
			status.State = DiskOffline
		}
		statuses = append(statuses, status)
	}
	return statuses
}

// IsSound reports whether the disk is online, and no replica of a previous one is missing.
func (disk DiskStatus) IsSound() bool { return disk.State == DiskOnline && disk.MissingBytes == 0 }

// DescribeState returns State with the missing bytes and the error.
func (disk DiskStatus) DescribeState() string {
	text := disk.State
	if disk.MissingBytes > 0 {
		text += fmt.Sprintf(", %s left to copy again", humanize.IBytes(disk.MissingBytes))
	}
	if disk.Error != "" {
		text += ": " + disk.Error
	}
	return text
}

// ListDiskProblems returns one line for each disk that is not sound.
func (status SiteStatus) ListDiskProblems() (problems []string) {
	for _, node := range status.Nodes {
		for _, disk := range node.Disks {
			if !disk.IsSound() {
				problems = append(problems, fmt.Sprintf("%s: disk %s is %s", node.Name, disk.Path, disk.DescribeState()))
			}
		}
	}
	return problems
}
