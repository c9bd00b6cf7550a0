package protosim

import (
	"encoding/binary"
	"fmt"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// query selects what a read returns besides the inode. A file's content is always included.
type query struct {
	name                                                                              string
	list                                                                              bool
	isUncached, isPrefetch, needsLease, requestsRelease, isExact, isWalk, isLocalOnly bool
}

// view is the result of a read. inode may be nil for a query with a name.
type view struct {
	inode   *pb.Inode
	child   uint64
	entries []*pb.Entry
	content []byte
}

// observation is a completed read.
type observation struct {
	mount, startTick uint64
	query            query
}

// hasMatched reports whether a state that id had at or after startTick satisfies matches.
func (model *model) hasMatched(id, startTick uint64, matches func(*snapshot) bool) bool {
	for _, candidate := range slices.Backward(model.fragments[id].history) {
		if matches(candidate) {
			return true
		}
		if candidate.tick < startTick {
			break
		}
	}
	return false
}

// checkView checks the result of a read of id that began at startTick and ends now.
func (model *model) checkView(reader *mount, id, startTick uint64, asked query, result view) {
	if model.fragments[id] == nil {
		// The model that follows the loss of a site omits the orphans, which an outdated guess of an entry can name.
		if model.lostSiteCount == 0 || result.inode == nil || len(result.inode.Links) > 0 {
			model.sim.reportViolation("stale or wrong read: mount %d read %s, which does not exist", reader.id, fragment.Format(id))
		}
		return
	}
	matchesEntries := func(candidate *snapshot) bool {
		return asked.name != "" && candidate.entries[asked.name] == result.child || asked.name == "" && (!asked.list || candidate.hasEntries(result.entries))
	}
	matchesInode := func(candidate *snapshot) bool {
		return result.inode == nil || model.hasInode(candidate, result.inode, result.content)
	}
	if !model.hasMatched(id, startTick, matchesEntries) || !model.hasMatched(id, startTick, matchesInode) {
		model.sim.reportViolation("stale or wrong read: mount %d read %s with %+v and got %s; the current state is %+v",
			reader.id, fragment.Format(id), asked, formatTrace("%v child:%d %v %x", []any{result.inode, result.child, result.entries, result.content}), *model.getCurrent(id))
	}
	observed := model.fragments[id]
	observed.observations = append(observed.observations, observation{reader.id, startTick, asked})
}

func (candidate *snapshot) hasEntries(entries []*pb.Entry) bool {
	return len(entries) == len(candidate.entries) && !slices.ContainsFunc(entries, func(entry *pb.Entry) bool {
		return candidate.entries[string(entry.Name)] != entry.Child
	})
}

func (model *model) hasInode(candidate *snapshot, inode *pb.Inode, content []byte) bool {
	hasLinks := len(inode.Links) == len(candidate.links) && !slices.ContainsFunc(inode.Links, func(link *pb.ParentLink) bool {
		return !slices.Contains(candidate.links, subject{link.Directory, string(link.Name)})
	})
	return hasLinks && inode.Mode == candidate.mode && inode.Size == candidate.size && slices.Equal(model.listRecords(inode, content), candidate.records)
}

// listRecords returns the tokens of a file. Those in its inline content precede those in extents.
func (model *model) listRecords(inode *pb.Inode, content []byte) []record {
	var records []record
	for offset := 0; offset < len(content); offset += tokenLength {
		records = append(records, record{uint64(offset), binary.BigEndian.Uint64(content[offset:])})
	}
	for _, slice := range inode.Slices {
		for index, token := range model.sim.extents.getTokens(slice) {
			records = append(records, record{slice.FileOffset + uint64(index)*tokenLength, token})
		}
	}
	return records
}

// checkBuffering checks that a buffered mutation, which takes effect on changed now, can be
// linearized when it was acknowledged: no other mount has since begun and completed a read of it.
func (model *model) checkBuffering(applied *mutationRecord, changed subject) {
	if applied.bufferedTick == 0 {
		return
	}
	model.sim.counts["buffered mutation"]++
	for _, read := range model.fragments[changed.id].observations {
		isCovered := changed.name == subjectContent || read.query.list || read.query.name == changed.name
		if isCovered && read.mount != applied.mutation.Mount && read.startTick > applied.bufferedTick {
			model.sim.reportViolation("stale or wrong read: mount %d read %v without the acknowledged %v", read.mount, changed, applied.mutation)
		}
	}
}

// checkCaches checks what each mount would return for id from its leases at this instant.
func (sim *simulation) checkCaches(id uint64) {
	queries := []query{{}}
	if fragment.IsDirectory(id) {
		queries = append(queries, query{list: true})
		for _, name := range workloadNames {
			queries = append(queries, query{name: name})
		}
	}
	for _, holder := range sim.mounts {
		holder.checkKernelCache(id)
		for _, asked := range queries {
			holder.readCached(id, asked)
		}
	}
}

// checkOutcome checks the reply that ends the call of a mutation.
func (model *model) checkOutcome(ended *mutationRecord, reply *pb.Reply) {
	ended.endTick = model.sim.takeTick()
	switch reply.Code {
	case pb.Code_CODE_UNREACHABLE, pb.Code_CODE_GONE:
	case pb.Code_CODE_OK:
		if ended.appliedTick == 0 || reply.Created != ended.created {
			model.sim.reportViolation("mutation %v was confirmed with %v but not applied so", ended.mutation, reply)
		}
	default:
		if ended.hasFailed = true; ended.appliedTick != 0 {
			model.sim.reportViolation("mutation %v was applied but reported as %v", ended.mutation, reply)
		}
		if !model.isFailureJustified(ended, reply) {
			model.sim.reportViolation("%s", formatTrace("mutation %v failed without cause: %v", []any{ended.mutation, reply}))
		}
	}
}

func (model *model) isFailureJustified(failed *mutationRecord, reply *pb.Reply) bool {
	mutation := failed.mutation
	affected := fragment.ListAffected(mutation)
	hasMatched := func(id uint64, matches func(*snapshot) bool) bool {
		return model.hasMatched(id, failed.startTick, matches)
	}
	switch errno := syscall.Errno(reply.Errno); {
	case reply.Code == pb.Code_CODE_FENCED:
		// A release that a probe asked for may be a duplicate.
		return !model.sim.forbidsErrors || len(failed.writes) == 0
	case errno == syscall.ENOSPC:
		return !model.sim.forbidsErrors
	case failed.bufferedTick != 0:
		return false
	case reply.Code == pb.Code_CODE_CONFLICT:
		return mutation.GetCreate() == nil && mutation.GetUpdate() == nil
	case errno == syscall.EBUSY:
		return mutation.GetPublish().GetSeal() != nil || mutation.GetUpdate().GetWriteThrough() != nil
	case errno == syscall.EROFS:
		return slices.ContainsFunc(affected, model.isReadOnly)
	case errno == syscall.EEXIST:
		name := listSubjects(mutation)[0]
		return hasMatched(name.id, func(candidate *snapshot) bool { return candidate.entries[name.name] != 0 })
	case errno == syscall.ENOENT:
		return slices.ContainsFunc(affected, func(id uint64) bool { return !model.isLinked(id) })
	case errno == syscall.ENOTEMPTY:
		return hasMatched(affected[len(affected)-1], func(candidate *snapshot) bool { return len(candidate.entries) > 0 })
	default:
		return errno == syscall.EAGAIN && mutation.GetUpdate().GetSetLock() != nil
	}
}

func (candidate snapshot) String() string {
	entries := map[string]string{}
	for name, child := range candidate.entries {
		entries[name] = fragment.Format(child)
	}
	return fmt.Sprintf("{mode %d links %v entries %v size %d records %x}", candidate.mode, candidate.links, entries, candidate.size, candidate.records)
}
