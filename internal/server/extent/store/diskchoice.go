package store

import (
	"fmt"
	"math"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/topology/extentrpc"
)

const (
	// minUnitCount is the least number of units into which a site's extents are divided. All nodes use the same units, each of which is part of
	// one extent group and mostly on one disk. Only so many triples of disks then have all replicas of any extent. See journal/several-disks.md.
	minUnitCount = 16384
	// maxDiskPutCount is the number of puts in progress from which a disk is avoided, because it has stalled or is overloaded.
	maxDiskPutCount = 64
)

// getUnit returns the same value on all nodes.
func getUnit(id block.ID, shardCount uint32) uint32 {
	for shardCount < minUnitCount {
		shardCount *= 2
	}
	return id.GetShard(shardCount)
}

// computeDiskScore is a weighted rendezvous hash: a disk has the highest score for a share of the units that is proportional
// to its unusedBytes. So all disks fill at the same time, and few units change their disk while they fill evenly.
func computeDiskScore(unit, diskNumber uint32, unusedBytes int64) float64 {
	hash := block.ID{Mount: uint64(unit), Sequence: uint64(diskNumber)}.ComputeHash(1)
	uniform := (float64(hash>>11) + 0.5) / (1 << 53)
	return float64(unusedBytes) / -math.Log(uniform)
}

// selectDisk returns the online disk for a replica of id with length bytes.
func (store *Store) selectDisk(id block.ID, length int64) (*disk, error) {
	var disks []*disk
	for _, slot := range store.slots {
		if disk := slot.disk.Load(); disk != nil && disk.isOnline.Load() {
			disks = append(disks, disk)
		}
	}
	if len(disks) == 0 {
		return nil, fmt.Errorf("%w: none of the disks %q is online", extentrpc.ErrNoSpace, store.config.Disks)
	}
	if len(disks) == 1 {
		return disks[0], nil
	}
	unit, bestDisk, bestScore := getUnit(id, store.config.ShardCount), disks[0], math.Inf(-1)
	for _, disk := range disks {
		space, _ := store.MeasureFileSystem(disk.directory) // After an error the space is 0.
		// The caller has checked the total space, so a disk that lacks it is chosen only if all do, and then the least full.
		score := float64(space.UnusedBytes - length)
		if score > 0 && (disk.putCount.Load() >= maxDiskPutCount || disk.isSlow()) {
			score = 1 / float64(max(1, disk.putCount.Load()))
		} else if score > 0 {
			score = 1 + computeDiskScore(unit, disk.number, space.UnusedBytes-length)
		}
		if score > bestScore {
			bestDisk, bestScore = disk, score
		}
	}
	return bestDisk, nil
}
