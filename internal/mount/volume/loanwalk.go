package volume

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// lookaheadPollInterval is how often a walk that is far enough ahead checks its run.
	lookaheadPollInterval = 10 * time.Millisecond
	// busyRetryDelay is the pause after an owner has declined to lend a directory yet.
	busyRetryDelay = 250 * time.Millisecond
	// listingBatchSize is the number of sibling directories that a walk lists at once.
	listingBatchSize = 32
	// One request asks for at most maxLoanLength fragments, and a walk has at most maxLoanRequests in flight.
	maxLoanLength   = 256
	maxLoanRequests = 256
)

// findMetadataChange returns the fragment that mutation removes or whose attributes it changes, or the
// directory in which it adds a subdirectory. It returns 0 for other mutations. directory is 0 if mutation does not name it.
func findMetadataChange(mutation *pb.Mutation) (id, directory uint64) {
	switch update := mutation.GetUpdate(); {
	case mutation.GetRemove() != nil:
		id, directory = mutation.GetRemove().Entry.Child, mutation.GetRemove().Directory
	case update.GetSetAttributes() != nil, update.GetSetXattr() != nil:
		id = update.Fragment
	case mutation.GetCreate().GetMode()&syscall.S_IFMT == syscall.S_IFDIR:
		id = mutation.GetCreate().Directory
	case fragment.IsDirectory(mutation.GetRename().GetSource().GetChild()):
		id = mutation.GetRename().TargetDirectory
	}
	return id, directory
}

// isRemoteChange reports whether another site owned id or the coordinating fragment of the mutation that reply answers.
func (volume *Volume) isRemoteChange(id uint64, reply *pb.Reply) bool {
	if slices.ContainsFunc(reply.Grants, func(grant *pb.Grant) bool {
		return grant.Inode.Id != reply.Created && grant.OwnerSite != volume.GetSite()
	}) {
		return true
	}
	// A reply has no grant for a file that its shard does not own.
	return !fragment.IsDirectory(id) && session.FindGrant(reply, id) == nil
}

// observeMutation is called after each successful mutation. It borrows what a series of them will probably change next.
func (volume *Volume) observeMutation(mutation *pb.Mutation, reply *pb.Reply) {
	id, directory := findMetadataChange(mutation)
	if id == 0 {
		return
	}
	if !volume.isRemoteChange(id, reply) {
		volume.changes.recordChange(nil, 0, clock.Now())
		return
	}
	isRemovedDirectory := directory != 0 && fragment.IsDirectory(id)
	if directory == 0 {
		if inode, _ := volume.session.GetRetained(id); !fragment.IsDirectory(id) && len(inode.GetLinks()) > 0 {
			directory = inode.Links[0].Directory
		} else {
			directory = id
		}
	}
	var path []uint64
	for _, ancestor := range slices.Backward(volume.listPath(directory)) {
		path = append(path, ancestor.directory)
	}
	if isRemovedDirectory {
		path = append(path, id) // The last step of a recursive removal must not widen it to the parent.
	}
	inode, _ := volume.session.GetRetained(directory)
	walk := &loanWalk{volume: volume, loanPlan: volume.changes.recordChange(path, inode.GetEntryCount(), clock.Now())}
	walk.requests.SetLimit(maxLoanRequests)
	if walk.borrowsDirectory && !isRemovedDirectory {
		go walk.borrowFrom(directory, id)
	}
	if walk.scope.top != 0 {
		go walk.runWalk(path)
	}
}

// loanWalk borrows fragments ahead of a changeRun. It only affects placement, so it ignores failures.
type loanWalk struct {
	volume *Volume
	loanPlan
	// isBackward states that the run takes subdirectories in descending order of their names.
	isBackward bool
	requests   errgroup.Group
}

// borrowFrom borrows directory, and its next files from changed on.
func (walk *loanWalk) borrowFrom(directory, changed uint64) {
	files, _ := splitEntries(walk.listDirectories([]uint64{directory})[0])
	files = files[max(slices.Index(files, changed), 0):]
	walk.borrowFragments(append([]uint64{directory}, files[:min(len(files), maxLoanLength)]...))
}

// runWalk walks the scope, in which the run has reached the directory with path.
func (walk *loanWalk) runWalk(path []uint64) {
	listing := walk.listDirectories([]uint64{walk.scope.top})[0]
	if _, subdirectories := splitEntries(listing); len(subdirectories) > 1 {
		walk.isBackward = slices.Contains(path, subdirectories[len(subdirectories)-1])
	}
	walk.visitDirectory(listing)
}

func splitEntries(listing session.View) (files, subdirectories []uint64) {
	for _, entry := range listing.Entries {
		if fragment.IsDirectory(entry.Child) {
			subdirectories = append(subdirectories, entry.Child)
		} else {
			files = append(files, entry.Child)
		}
	}
	return files, subdirectories
}

// listDirectories returns a View without an inode for a directory that it cannot read.
func (walk *loanWalk) listDirectories(directories []uint64) []session.View {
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

// visitDirectory returns false once the run has ended, or another walk has replaced this one.
func (walk *loanWalk) visitDirectory(listing session.View) (isCurrent bool) {
	if listing.Inode == nil || fragment.IsSealed(listing.Inode.Id) {
		return true
	}
	id := listing.Inode.Id
	files, subdirectories := splitEntries(listing)
	if !walk.volume.changes.isWalked(id) {
		for ids := range slices.Chunk(append([]uint64{id}, files...), maxLoanLength) {
			if !walk.waitForLookahead(len(ids)) {
				return false
			}
			walk.requests.Go(func() error {
				walk.borrowFragments(ids)
				return nil
			})
		}
		walk.volume.changes.markWalked(id, clock.Now())
	}
	if !walk.scope.isRecursive {
		return true
	}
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

func (walk *loanWalk) waitForLookahead(entryCount int) (isCurrent bool) {
	for ; ; time.Sleep(lookaheadPollInterval) {
		if isReserved, isCurrent := walk.volume.changes.reserveLookahead(walk.loanPlan, entryCount, clock.Now()); isReserved || !isCurrent {
			return isCurrent
		}
	}
}

// borrowFragments asks the owner of the first of ids, and then those of the rest, while the run lasts.
func (walk *loanWalk) borrowFragments(ids []uint64) {
	volume := walk.volume
	for len(ids) > 0 {
		loans, isFirst := volume.changes.recordLoans(walk.runStart, ids, clock.Now())
		if loans == nil {
			return
		} else if isFirst {
			go volume.endLoansAfterRun(walk.runStart, loans)
		}
		first := ids[0]
		reply, err := volume.session.Call(volume.background, &pb.Message{
			Fragment: first, Class: pb.Class_CLASS_DEMAND, Body: &pb.Message_Move{Move: &pb.Move{Fragments: ids, DestinationSite: volume.GetSite(), IsLoan: true, LoanId: loans.id}},
		})
		switch {
		case errors.Is(err, syscall.EBUSY):
			time.Sleep(busyRetryDelay)
		case errors.Is(err, syscall.ESTALE):
			ids = ids[1:]
		case err != nil:
			return
		default:
			ids = slices.DeleteFunc(reply.Fragments, func(id uint64) bool { return id == first })
		}
	}
}
