package shard

import (
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Every change of an entry ends the leases on its directory. A peer therefore also leases parts of a directory
// that changes: its path, which is the permissions and the parent link, and single missing names. An existing
// name needs no lease, because its child's links prove it. The peer passes none of these leases on to its
// mounts. See journal/path-leases.md.

const (
	// quietDuration is how long a directory must be unchanged before a peer's refresh brings its lease back.
	quietDuration = 2 * time.Second
	// burstGap is that time for a lookup, which gets a lease on its name instead. The next step of a publish would recall it.
	burstGap = 250 * time.Millisecond
)

// partChange describes the parts of one directory that a command changes.
type partChange struct {
	changesPath, changesAllNames bool
	names                        [][]byte
}

func describePartChange(directory uint64, operations []*pb.Operation) (change partChange) {
	for _, operation := range operations {
		if operation.Fragment != directory || !state.IsLeased(operation) {
			continue
		}
		switch kind := operation.Kind.(type) {
		case *pb.Operation_SetEntry:
			change.names = append(change.names, kind.SetEntry.GetEntry().GetName())
		case *pb.Operation_AcquireWrite:
			change.changesAllNames = true // The writer buffers creates.
		case *pb.Operation_CommitWrite, *pb.Operation_FenceMount:
		default:
			change.changesPath = true
		}
	}
	return change
}

// getAllNamesKey returns the key that is frozen to stop the grants on all names of directory. No name is empty.
func getAllNamesKey(directory uint64) uint64 { return fragment.GetNameKey(directory, nil) }

// freezeParts stops grants on the parts of directory that change covers, and recalls them from all but exempt.
func (frozen *freeze) freezeParts(directory uint64, change partChange, exempt *lease.Session) {
	leader, pathKey := frozen.leader, fragment.GetPathKey(directory)
	var marked, recalled []uint64
	switch {
	case !fragment.HasParts(directory):
	case change.changesPath:
		marked, recalled = []uint64{pathKey}, leader.table.ListParts(directory)
	case change.changesAllNames:
		marked = []uint64{getAllNamesKey(directory)}
		recalled = slices.DeleteFunc(leader.table.ListParts(directory), func(key uint64) bool { return key == pathKey })
	default:
		for _, name := range change.names {
			marked = append(marked, fragment.GetNameKey(directory, name))
		}
		recalled = marked
	}
	for _, key := range marked {
		frozen.partThaws = append(frozen.partThaws, leader.frozen.markFragment(key))
	}
	for _, key := range recalled {
		leader.status.RecallCount += uint64(leader.table.Recall(key, exempt))
	}
	frozen.partKeys = append(frozen.partKeys, recalled...)
}

// freezeFragments stops grants on ids and on their parts, and starts to recall their leases. getExempt
// returns the session whose lease on a whole fragment is kept, or nil.
func (leader *Leader) freezeFragments(ids []uint64, getExempt func(id uint64) *lease.Session) *freeze {
	frozen := leader.freezeWholeFragments(ids, getExempt)
	for _, id := range ids {
		frozen.freezeParts(id, partChange{changesPath: true}, nil)
	}
	return frozen
}

// freezeForHandoff is freezeFragments that leaves the peer at site all its leases.
func (leader *Leader) freezeForHandoff(ids []uint64, site uint32) *freeze {
	destination := leader.table.GetSession(lease.Holder{Site: site})
	frozen := leader.freezeWholeFragments(ids, func(uint64) *lease.Session { return destination })
	for _, id := range ids {
		frozen.freezeParts(id, partChange{changesPath: true}, destination)
	}
	return frozen
}

// freezeOperations is freezeFragments for the fragments of operations. It spares the parts that they do not change.
func (leader *Leader) freezeOperations(operations []*pb.Operation, getExempt func(id uint64) *lease.Session) *freeze {
	ids := listLeasedFragments(operations)
	frozen := leader.freezeWholeFragments(ids, getExempt)
	for _, id := range ids {
		change := describePartChange(id, operations)
		frozen.freezeParts(id, change, nil)
		// The removal of a tree would have to recall each path again, for the directory's own removal.
		if slices.Contains(frozen.recalled, id) && (change.changesAllNames || slices.ContainsFunc(operations, isAddition)) {
			leader.pushPathLeases(id)
		}
	}
	return frozen
}

func isAddition(operation *pb.Operation) bool {
	return operation.GetSetEntry().GetEntry().GetFileType() != 0
}

// pushPathLeases sends the path of directory to each peer whose lease on it is being recalled. The recall follows it.
func (leader *Leader) pushPathLeases(directory uint64) {
	if !fragment.HasParts(directory) || !leader.env.HasLeaderLease() {
		return
	}
	for _, peer := range leader.peers {
		session := leader.table.GetSession(lease.Holder{Site: peer.site})
		if session == nil || !session.IsRecalled(directory) {
			continue
		}
		grant := &pb.Grant{Inode: leader.view.GetHeader(directory), OwnerSite: leader.config.Site}
		if leader.serialParts(grant, session, nil, leader.view.GetIntents(directory)); grant.PathSerial != 0 {
			reply := &pb.Reply{Session: session.Number, Grants: []*pb.Grant{grant}}
			leader.sendOneWay(leader.getPeerAddress(peer.site), &pb.Message{RequestId: getPushID(peer.term), Body: &pb.Message_Reply{Reply: reply}})
		}
	}
}

// serialParts adds to grant the leases on the path of an owned directory and on name, if that
// is missing. A peer gets them where it has lost, or cannot have, the lease on the whole directory.
func (leader *Leader) serialParts(grant *pb.Grant, session *lease.Session, name []byte, intents []*pb.Intent) {
	id := grant.Inode.GetId()
	pathKey := fragment.GetPathKey(id)
	if session == nil || session.Holder.Mount != 0 || !fragment.HasParts(id) || grant.Serial != 0 && session.GetSerial(pathKey) == 0 {
		return
	}
	var prepared []*pb.Operation
	for _, intent := range intents {
		prepared = append(prepared, intent.Prepare.Operations...)
	}
	change := describePartChange(id, prepared)
	if change.changesPath || leader.frozen[pathKey] > 0 {
		return
	}
	grant.PathSerial = leader.table.GrantPart(session, id, pathKey, leader.config.Site)
	if len(name) == 0 || grant.Inode.Writer != nil || leader.view.GetEntry(id, name).Child != 0 {
		return
	}
	// A read has waited for the intents on its name.
	if nameKey := fragment.GetNameKey(id, name); leader.frozen[nameKey]+leader.frozen[getAllNamesKey(id)] == 0 {
		grant.NameSerial, grant.MissingName = leader.table.GrantPart(session, id, nameKey, leader.config.Site), name
	}
}

// isEarlyRefresh reports whether request is a peer's path walk, which should not get back the lease on a directory that still changes.
func (leader *Leader) isEarlyRefresh(request *pb.Message) bool {
	session := leader.table.GetSession(getHolder(request.From))
	if !request.GetRead().IsWalk || session == nil || session.GetSerial(fragment.GetPathKey(request.Fragment)) == 0 {
		return false
	}
	minPause := burstGap
	if request.Class >= pb.Class_CLASS_PREFETCH {
		minPause = quietDuration
	} else if request.GetRead().KnownDataVersion == 0 {
		return false // The peer has no listing to guess from.
	}
	recent, found := leader.contention.Peek(request.Fragment)
	return found && leader.env.Now().Sub(recent.lastMutation) < minPause
}

// listChangedParts returns the keys of the parts that a mutation of this site will probably end.
func listChangedParts(mutation *pb.Mutation) (keys []uint64) {
	for _, id := range slices.DeleteFunc(fragment.ListAffected(mutation), func(id uint64) bool { return !fragment.HasParts(id) }) {
		names := fragment.ListChangedNames(mutation, id)
		for _, name := range names {
			keys = append(keys, fragment.GetNameKey(id, []byte(name)))
		}
		if update := mutation.GetUpdate(); len(names) == 0 && (update == nil || describePartChange(id, []*pb.Operation{update}).changesPath) {
			keys = append(keys, fragment.GetPathKey(id))
		}
	}
	return keys
}

// dropReleasedLeases spares a peer's mutation the recall of the leases that it has discarded.
func (leader *Leader) dropReleasedLeases(request *pb.Message) {
	released := request.GetMutation().Released
	for _, serial := range released {
		if session := leader.findKeepingSession(getHolder(request.From), serial.Fragment, released); session != nil && session.Holder.Mount == 0 {
			leader.table.Drop(session, serial.Fragment)
		}
	}
}

// readByPathLease answers a path walk through a remote directory on which this site has no lease as a whole, or returns nil.
func (leader *Leader) readByPathLease(request *pb.Message) *pb.Reply {
	id, read := request.Fragment, request.GetRead()
	if !read.IsWalk || read.List || read.Uncached || !fragment.HasParts(id) {
		return nil
	}
	leader.waitForLeaderLease()
	now := leader.env.Now()
	grant := &pb.Grant{IsPathOnly: true}
	grant.Inode, grant.OwnerSite = leader.cache.GetPath(id, now)
	if _, _, expiry := leader.cache.GetInode(id, now); grant.Inode == nil || expiry != 0 {
		return nil
	}
	if len(read.Name) > 0 {
		entry := leader.cache.GetLastKnownEntry(id, read.Name)
		if leader.cache.IsMissing(id, read.Name, now) {
			entry = &pb.Entry{Name: read.Name}
		} else if entry == nil {
			return nil
		}
		grant.Entries = []*pb.Entry{entry}
	}
	if leader.cache.TakeRefresh(id, now, quietDuration/2) {
		leader.startFetch(id, &pb.Read{IsWalk: true}, 0, pb.Class_CLASS_PREFETCH)
	}
	return &pb.Reply{Grants: []*pb.Grant{grant}}
}

// readLocally serves Read.is_local_only, by which a mount verifies a guessed entry. After a failure it asks
// the owner for that entry, while the child is fetched.
func (leader *Leader) readLocally(request *pb.Message) *pb.Reply {
	id := request.Fragment
	if leader.waitForLeaderLease(); leader.view.IsOwned(id) {
		return makeCode(pb.Code_CODE_NOT_OWNER)
	}
	if reply := leader.readCached(request); reply != nil {
		return reply
	}
	if !leader.fetches[id].isUsableFor(request.Class) {
		leader.startFetch(id, request.GetRead(), getReader(request), request.Class)
	}
	return makeErrno(syscall.EAGAIN)
}
