package protosim

import (
	"encoding/binary"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/holder"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// buffer holds the writes under one write lease that are not committed yet.
type buffer struct {
	file, fence  uint64
	size         uint64
	content      []byte
	change       *pb.ContentChange
	writes       []write
	bufferedTick uint64
}

// maxDeferredProbes is the number of probes that wait for the reply to an AcquireWrite. That request
// may be queued behind the one that recalls an older lease, so further probes must not wait for it.
const maxDeferredProbes = 4

// writeLease is what a mount knows about its write leases on one fragment.
type writeLease struct {
	// WriteLease.Fence is the lease that a task will release.
	holder.WriteLease
	// With areCommitsRefused, each request for a release ends in a refused commit.
	areCommitsRefused bool
	refusalCount      uint64
	// recalledFence is the highest that a probe named.
	recalledFence uint64
	// isUncertain is set once a failure may have left a lease that no task releases. Until then, a
	// task that waits while it holds a lease is not rescued, so a deadlock shows.
	isUncertain              bool
	isAcquiring, isReleasing bool
	deferredProbeCount       int
}

func (mount *mount) getWriteLease(id uint64) *writeLease {
	if mount.writeLeases[id] == nil {
		mount.writeLeases[id] = new(writeLease)
	}
	return mount.writeLeases[id]
}

// RequestRelease handles a probe.
func (mount *mount) RequestRelease(id, fence uint64) (refusalCount uint64) {
	held := mount.getWriteLease(id)
	if held.areCommitsRefused {
		held.refusalCount++
		return held.refusalCount
	}
	held.recalledFence = max(held.recalledFence, fence)
	mount.changed.Notify()
	held.deferredProbeCount++
	if !held.isUncertain || held.isReleasing || held.isAcquiring && held.deferredProbeCount <= maxDeferredProbes || held.RevokeUnlessAdopted(fence) {
		return 0
	}
	held.isReleasing = true
	mount.startTask(func() {
		mount.commitBuffer(&buffer{file: id, fence: fence}, true)
		held.isReleasing = false
	})
	return 0
}

// acquireWriteLease returns the fragment under a new write lease, or the failure.
func (mount *mount) acquireWriteLease(id uint64, truncate bool) (result view, failure *pb.Reply) {
	held := mount.getWriteLease(id)
	defer func() { held.isAcquiring = false }()
	for {
		held.isAcquiring, held.deferredProbeCount = true, 0
		request := &pb.AcquireWrite{Truncate: truncate, IsStreaming: mount.isStreaming, IsForPages: mount.isMapping}
		acquire := makeUpdate(&pb.Operation{Fragment: id, Kind: &pb.Operation_AcquireWrite{AcquireWrite: request}})
		if reply := mount.sendMutation(&mutationRecord{mutation: acquire}); reply.Code != pb.Code_CODE_OK {
			return view{}, reply
		}
		held.deferredProbeCount = 0
		if result, failure = mount.readFragment(id, query{list: fragment.IsDirectory(id), isExact: true}); failure != nil {
			return view{}, failure
		}
		if writer := result.inode.Writer; writer.GetMount() == mount.id && held.Adopt(writer.Fence) {
			return result, nil
		}
	}
}

func (mount *mount) forgetWriteLease(id uint64) { mount.getWriteLease(id).Fence = 0 }

// mayBuffer reports whether a read lease names this mount as the writer of id.
func (mount *mount) mayBuffer(id, fence uint64) bool {
	kept, isCached := mount.session.PeekKept(id, false)
	return isCached && kept.Inode.Writer.GetMount() == mount.id && kept.Inode.Writer.Fence == fence
}

// waitForRecall waits for a request to release fence, or at most for timeout, and reports whether there is one.
func (mount *mount) waitForRecall(id, fence uint64, timeout time.Duration) bool {
	for deadline := mount.Now().Add(timeout); mount.getWriteLease(id).recalledFence < fence; {
		if !mount.scheduler.Wait(&mount.changed, deadline) {
			return false
		}
	}
	return true
}

// addWrite buffers next, inline if it prefers that and the file has no extents.
func (mount *mount) addWrite(pending *buffer, next write, prefersInline bool) {
	next.token = mount.sim.takeTick()
	if pending.change == nil || next.truncates {
		pending.change = new(pb.ContentChange)
	}
	change := pending.change
	if next.truncates {
		change.TruncateSize, pending.size, pending.content = new(uint64), 0, nil
	}
	offset := max(pending.size, next.minOffset)
	if prefersInline && offset == uint64(len(pending.content)) {
		pending.content = binary.BigEndian.AppendUint64(slices.Clip(pending.content), next.token)
		change.InlineContent = pending.content
	} else {
		extent := &pb.Extent{Mount: mount.id, Sequence: next.token, Length: tokenLength, Site: mount.site.number}
		if next.token%3 == 0 {
			extent.Length = 1 << 20 // The rest is dead, so the owner compacts the file.
		}
		mount.sim.extents.tokens[fragment.GetExtentID(extent)] = []uint64{next.token}
		mount.sim.extents.storeReplica(extent.Site, &pb.ExtentClaim{Extent: extent, File: pending.file, Fence: pending.fence})
		change.Slices = append(change.Slices, &pb.Slice{FileOffset: offset, Length: tokenLength, Extent: extent})
	}
	pending.size, change.Size, pending.writes = offset+tokenLength, offset+tokenLength, append(pending.writes, next)
}

func (mount *mount) commitBuffer(pending *buffer, release bool) *pb.Reply {
	commit := &pb.CommitWrite{Fence: pending.fence, Change: pending.change, Release: release, HasPages: mount.isMapping}
	record := &mutationRecord{
		mutation: makeUpdate(&pb.Operation{Fragment: pending.file, Kind: &pb.Operation_CommitWrite{CommitWrite: commit}}),
		writes:   pending.writes, bufferedTick: pending.bufferedTick,
	}
	pending.change, pending.writes, pending.bufferedTick = nil, nil, 0
	return mount.sendMutation(record)
}

// saveFile appends one token to file, in an extent unless isInline is set.
func (mount *mount) saveFile(file uint64, isInline bool) *pb.Reply {
	return mount.writeFile(file, false, func(pending *buffer) *pb.Reply {
		mount.addWrite(pending, write{}, isInline)
		return nil
	})
}

// writeFile calls fill under the write lease, and then commits and releases unless fill returns a failure.
func (mount *mount) writeFile(file uint64, truncate bool, fill func(*buffer) (failure *pb.Reply)) *pb.Reply {
	defer mount.lockSubjects(subject{file, subjectContent})()
	current, failure := mount.acquireWriteLease(file, truncate)
	if failure != nil {
		return failure
	}
	defer mount.forgetWriteLease(file)
	pending := &buffer{file: file, fence: current.inode.Writer.Fence, size: current.inode.Size, content: current.content}
	if failure := fill(pending); failure != nil {
		return failure
	}
	return mount.commitBuffer(pending, true)
}

// writeRandomly buffers writes while the read lease allows it, and commits at random points.
func (mount *mount) writeRandomly(pending *buffer) (failure *pb.Reply) {
	sim := mount.sim
	for range 1 + sim.random.IntN(3) {
		mount.addWrite(pending, mount.drawWrite(), sim.drawChance(0.6))
		isBuffered := mount.mayBuffer(pending.file, pending.fence)
		if isBuffered && pending.bufferedTick == 0 {
			pending.bufferedTick = sim.takeTick()
			sim.checkCaches(pending.file)
		}
		if isBuffered && mount.waitForRecall(pending.file, pending.fence, sim.drawDuration(400*time.Millisecond)) {
			break
		}
		if !isBuffered || sim.drawChance(0.3) {
			mount.readFragment(pending.file, query{}) // A client needs the stored state to build a commit.
			if reply := mount.commitBuffer(pending, false); reply.Code != pb.Code_CODE_OK {
				return reply
			}
		}
	}
	return nil
}

func (mount *mount) drawWrite() write {
	drawn := write{truncates: mount.sim.drawChance(0.25)}
	if mount.sim.drawChance(0.1) {
		drawn.minOffset = fragment.AttachedLength
	}
	return drawn
}

// createBuffered acknowledges creates in directory under its write lease, and sends them concurrently.
func (mount *mount) createBuffered(directory uint64) {
	defer mount.lockSubjects(subject{directory, subjectContent})()
	current, failure := mount.acquireWriteLease(directory, false)
	if failure != nil {
		return
	}
	defer mount.forgetWriteLease(directory)
	writer := current.inode.Writer
	mount.scheduler.RunAll(len(workloadNames), func(index int) {
		name := subject{directory, workloadNames[index]}
		if len(current.inode.Links) == 0 && directory != fragment.RootID || mount.waitForRecall(directory, writer.Fence, mount.sim.drawDuration(100*time.Millisecond)) {
			return
		}
		if entry, isCached := mount.readCached(directory, query{name: name.name}); isCached && entry.child == 0 &&
			mount.mayBuffer(directory, writer.Fence) && !mount.lockedSubjects[name] {
			file := fragment.NewID(writer.HomeSite, fragment.GetShard(directory), writer.FirstSequence+uint64(index), false)
			mount.sendBufferedCreate(name, file, writer.Fence)
		}
	})
	mount.commitBuffer(&buffer{file: directory, fence: writer.Fence}, true)
}

func (mount *mount) sendBufferedCreate(name subject, file, directoryFence uint64) {
	defer mount.lockSubjects(name)()
	sim, pending := mount.sim, &buffer{file: file, fence: 1}
	mount.addWrite(pending, mount.drawWrite(), sim.drawChance(0.5))
	record := &mutationRecord{writes: pending.writes, bufferedTick: sim.takeTick(), mutation: &pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{
		Directory: name.id, Name: []byte(name.name), Mode: syscall.S_IFREG | 0o644, AcquireWrite: true, File: file, DirectoryFence: directoryFence,
		Commit: &pb.CommitWrite{Fence: 1, Change: pending.change, Release: true},
	}}}}
	sim.checkCaches(name.id)
	mount.scheduler.Sleep(sim.drawDuration(200 * time.Millisecond))
	mount.sendMutation(record)
}
