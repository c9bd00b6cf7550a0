// Package format defines the version of the disk, wire, Raft envelope and control formats. docs/formats.md
// says how to change one.
package format

// Version numbers the formats of one release.
type Version uint32

const (
	// OldestStored is the earliest version whose data directories this program opens.
	OldestStored Version = 1
	// Latest is the newest version that this program knows.
	Latest Version = 4
)
