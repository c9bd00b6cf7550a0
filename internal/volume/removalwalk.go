package volume

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/clock"
	"github.com/guhl-pictures/roamfs/internal/fragment"
	"github.com/guhl-pictures/roamfs/internal/pb"
	"github.com/guhl-pictures/roamfs/internal/session"
)

const (
	// A walk is at most minLead entries, plus leadPerRemoval for each removal so far, ahead of its
	// streak. That bounds what a wrong guess moves. maxLead is a few seconds of local removals.
	minLead        = 512
	leadPerRemoval = 4
	maxLead        = 16 << 10
	// leadPollInterval is how often a walk that is far enough ahead checks its streak.
	leadPollInterval = 10 * time.Millisecond
	// busyRetryDelay is the pause after an owner has declined to move a directory yet.
	busyRetryDelay = 500 * time.Millisecond
	// listingBatchSize is the number of sibling directories that a walk lists at once.
	listingBatchSize = 32
	// maxRemovalRequests bounds the ExpectRemoval requests of one walk.
	maxRemovalRequests = 256
)

// removalWalk moves the rest of a tree to this site, ahead of a recursive removal. It only affects
// placement, so it ignores failures. It ends with its streak. See journal/remote-tools.md.
type removalWalk struct {
	volume *Volume
	// streakStart identifies the streak.
	streakStart clock.Instant
	// position is the streak's number of removals once it has removed what the walk has visited.
	position int
	// isBackward states that the removal takes subdirectories in descending order of their names.
	isBackward bool
	requests   errgroup.Group
}

func (volume *Volume) newRemovalWalk() *removalWalk {
	walk := &removalWalk{volume: volume}
	walk.streakStart, walk.position = volume.removals.getProgress(clock.Now())
	walk.requests.SetLimit(maxRemovalRequests)
	return walk
}

// observeListing is called with each listing that an application reads.
func (volume *Volume) observeListing(listing session.View) {
	if inode := listing.Inode; len(inode.Links) > 0 {
		parent := inode.Links[0].Directory
		if volume.removals.recordListing(inode.Id, parent, listing.Entries, clock.Now()) && parent != fragment.RootID {
			go volume.newRemovalWalk().runWalk(parent, inode.Id)
		}
	}
}

// observeRemoval is called before child is removed from directory.
func (volume *Volume) observeRemoval(directory, child uint64) {
	inode, ownerSite := volume.session.GetRetained(directory)
	_, childSite := volume.session.GetRetained(child)
	isRemote := inode != nil && ownerSite != volume.GetSite()
	isEmptied := volume.removals.recordRemoval(directory, child, isRemote || childSite != 0 && childSite != volume.GetSite(), clock.Now())
	if isEmptied && isRemote && inode.EntryCount >= minMovedEntryCount && volume.removals.claimDirectory(directory, false, clock.Now()) {
		go volume.newRemovalWalk().expectRemoval(directory)
	}
}

// runWalk walks top if the removal, which has entered its subdirectory current, has skipped none of the others.
func (walk *removalWalk) runWalk(top, current uint64) {
	listing := walk.listDirectories([]uint64{top})[0]
	subdirectories := listSubdirectories(listing)
	if index := slices.Index(subdirectories, current); index == 0 || index > 0 && index == len(subdirectories)-1 {
		walk.isBackward = index > 0
		walk.visitDirectory(listing)
	}
}

func listSubdirectories(listing session.View) (subdirectories []uint64) {
	for _, entry := range listing.Entries {
		if fragment.IsDirectory(entry.Child) {
			subdirectories = append(subdirectories, entry.Child)
		}
	}
	return subdirectories
}

// listDirectories returns a View without an inode for a directory that it cannot read.
func (walk *removalWalk) listDirectories(directories []uint64) []session.View {
	listings := make([]session.View, len(directories))
	var group sync.WaitGroup
	for index, id := range directories {
		group.Go(func() {
			listings[index], _ = walk.volume.session.Read(walk.volume.background, id, session.Query{List: true, IsExact: true})
		})
	}
	group.Wait()
	return listings
}

// visitDirectory returns false once the streak has ended.
func (walk *removalWalk) visitDirectory(listing session.View) (isActive bool) {
	if !walk.waitForLead() {
		return false
	}
	if listing.Inode == nil {
		return true
	}
	id, subdirectories := listing.Inode.Id, listSubdirectories(listing)
	if walk.volume.removals.claimDirectory(id, true, clock.Now()) && walk.volume.isRemote(listing) {
		walk.requests.Go(func() error {
			walk.expectRemoval(id)
			return nil
		})
	}
	walk.position += 1 + len(listing.Entries) - len(subdirectories)
	if walk.isBackward {
		slices.Reverse(subdirectories)
	}
	for batch := range slices.Chunk(subdirectories, listingBatchSize) {
		for _, child := range walk.listDirectories(batch) {
			if !walk.visitDirectory(child) {
				return false
			}
		}
	}
	return true
}

// waitForLead waits until the walk may advance. It returns false once the streak has ended.
func (walk *removalWalk) waitForLead() (isActive bool) {
	for ; ; time.Sleep(leadPollInterval) {
		removedCount, isActive := walk.getProgress()
		if !isActive || walk.position-removedCount < min(minLead+leadPerRemoval*removedCount, maxLead) {
			return isActive
		}
	}
}

func (walk *removalWalk) getProgress() (removedCount int, isActive bool) {
	start, removedCount := walk.volume.removals.getProgress(clock.Now())
	return removedCount, start != 0 && start == walk.streakStart
}

// expectRemoval repeats its request while the owner answers EBUSY and the streak lasts.
func (walk *removalWalk) expectRemoval(directory uint64) {
	for isActive := true; isActive; _, isActive = walk.getProgress() {
		_, err := walk.volume.session.Call(walk.volume.background, &pb.Message{
			Fragment: directory, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_ExpectRemoval{ExpectRemoval: new(pb.ExpectRemoval)},
		})
		if !errors.Is(err, syscall.EBUSY) {
			return
		}
		time.Sleep(busyRetryDelay)
	}
}

func (volume *Volume) isRemote(view session.View) bool { return view.OwnerSite != volume.GetSite() }
