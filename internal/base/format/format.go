// Package format defines the version of the disk, wire, Raft envelope and control formats, and what a process
// knows of the cluster's. docs/formats.md says how to change one.
//
// A program reads every format up to Latest, and writes one above Baseline only once it is active in the cluster.
//
// Invariant: no program acts on data of a format above its Latest. Two mechanisms each keep it:
//   - "roamfs upgrade finalize" activates a format only after every node has stored that earlier programs may neither
//     open its data directory nor connect to it.
//   - Each message and log command of a shard carries the format that is active at its sender, which the receiver
//     takes over before it acts. So whatever follows from data of a format carries that format. A program that lacks
//     it drops the message, or stops at the command. This covers a node that returns with an old or empty disk.
package format

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"
)

// Version numbers the formats of one release.
type Version uint32

const (
	// OldestStored is the earliest version whose data directories this program opens.
	OldestStored Version = 1
	// Baseline is the first version that works together with later ones. It is active in every cluster, and never changes.
	Baseline Version = 4
	// Version5 is the first version that "roamfs upgrade finalize" activates. docs/formats.md lists what it adds.
	Version5 Version = 5
	// Latest is the newest version that this program knows.
	Latest Version = 5
)

// Decode returns the version in a field of a message or row. The field is absent up to Baseline.
func Decode(field uint32) Version { return max(Version(field), Baseline) }

// Encode is the inverse of Decode.
func (version Version) Encode() uint32 {
	if version <= Baseline {
		return 0
	}
	return uint32(version)
}

// UnknownError means that a program has met a format above its latest one.
type UnknownError struct{ Version, Latest Version }

func (err UnknownError) Error() string {
	return fmt.Sprintf("the cluster uses format %d, and this program knows formats up to %d: install a newer version of roamfs", err.Version, err.Latest)
}

// Check returns an UnknownError if version is above latest.
func Check(version, latest Version) error {
	if version > latest {
		return UnknownError{version, latest}
	}
	return nil
}

// Tracker holds the newest format that one process knows to be active. It is safe for concurrent use, and its zero value is
// that of this program at its start.
type Tracker struct {
	// Latest, if not 0, replaces the constant, so that a simulation can run programs of two versions.
	Latest Version
	// BeforeRaise, if not nil, has returned before GetActive returns its argument.
	BeforeRaise func(Version)

	mutex  sync.Mutex
	active atomic.Uint32
}

// GetLatest returns the newest version that the program knows.
func (tracker *Tracker) GetLatest() Version { return cmp.Or(tracker.Latest, Latest) }

// GetActive never decreases.
func (tracker *Tracker) GetActive() Version { return Decode(tracker.active.Load()) }

// RecordActive records that version is active in the cluster. If the program lacks it, the caller must not use the data that came with it.
func (tracker *Tracker) RecordActive(version Version) error {
	if version <= tracker.GetActive() {
		return nil
	}
	if err := Check(version, tracker.GetLatest()); err != nil {
		return err
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	if version > tracker.GetActive() {
		if tracker.BeforeRaise != nil {
			tracker.BeforeRaise(version)
		}
		tracker.active.Store(uint32(version))
	}
	return nil
}
