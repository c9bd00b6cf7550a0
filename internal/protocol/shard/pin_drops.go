package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// suggestPinDrop examines the pin on directory now instead of at the next collection. It drops only what that would drop.
func (pins *pinHolder) suggestPinDrop(directory uint64) {
	if fragment.GetShard(directory) != pins.config.Shard {
		suggestion := &pb.EnsurePathPinned{Directory: directory, MayBeUnused: true}
		pins.sendOneWay(pins.getLocalAddress(directory), &pb.Message{Body: &pb.Message_EnsurePathPinned{EnsurePathPinned: suggestion}})
	} else if len(pins.suggestedDrops) < maxRecentCount {
		pins.suggestedDrops = append(pins.suggestedDrops, directory)
		pins.suggestionLock.TryGo(pins.scheduler, pins.dropSuggestedPins)
	}
}

// dropSuggestedPins continues with the parent of each dropped pin, so the pins of a tree that has left end at the speed of the LAN.
func (pins *pinHolder) dropSuggestedPins() {
	for len(pins.suggestedDrops) > 0 {
		// A child in this shard saves the question to all others.
		directories := slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(pins.suggestedDrops))), func(directory uint64) bool {
			return len(pins.view.GetPin(directory).GetInode().GetLinks()) == 0 || pins.children.findAnyChild(directory) != nil
		})
		pins.suggestedDrops = nil
		parents := map[uint64]uint64{}
		for _, directory := range directories {
			parents[directory] = pins.view.GetPin(directory).Inode.Links[0].Directory
		}
		pins.dropUnusedPins(directories, func(dropped []uint64) {
			for _, directory := range dropped {
				pins.suggestPinDrop(parents[directory])
			}
			pins.scheduler.Go(func() { pins.removePinsAtOwners(dropped) })
		})
	}
}
