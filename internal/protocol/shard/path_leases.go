package shard

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/lease"
	"github.com/guhl-pictures/roamfs/internal/protocol/state"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// Every change of an entry ends the leases on its directory. A peer therefore also leases parts of a directory
// that changes: its path, which is the permissions and the parent link, and single missing names. An existing
// name needs no lease, because its child's links prove it. A mount gets only the lease on a path,
// and only with Read.leases_path. See journal/path-leases.md.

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

// appendPathKeys returns ids and the keys of their paths, which are the only parts that a mount can lease.
func appendPathKeys(ids []uint64) []uint64 {
	keys := slices.Clip(ids)
	for _, id := range ids {
		if fragment.HasParts(id) {
			keys = append(keys, fragment.GetPathKey(id))
		}
	}
	return keys
}

// freezeParts stops grants on the parts of directory that change covers, and recalls them from all but exempt.
func (freeze *freeze) freezeParts(directory uint64, change partChange, exempt *lease.Session) {
	grantor, pathKey := freeze.grantor, fragment.GetPathKey(directory)
	var marked, recalled []uint64
	switch {
	case !fragment.HasParts(directory):
	case change.changesPath:
		marked, recalled = []uint64{pathKey}, grantor.table.ListParts(directory)
	case change.changesAllNames:
		marked = []uint64{getAllNamesKey(directory)}
		recalled = slices.DeleteFunc(grantor.table.ListParts(directory), func(key uint64) bool { return key == pathKey })
	default:
		for _, name := range change.names {
			marked = append(marked, fragment.GetNameKey(directory, name))
		}
		recalled = marked
	}
	for _, key := range marked {
		freeze.partThaws = append(freeze.partThaws, grantor.frozen.markFragment(key))
	}
	for _, key := range recalled {
		grantor.status.RecallCount += uint64(grantor.table.Recall(key, exempt))
	}
	freeze.partKeys = append(freeze.partKeys, recalled...)
}

// freezeFragments stops grants on ids and on their parts, and starts to recall their leases. getExempt
// returns the session whose lease on a whole fragment is kept, or nil.
func (grantor *grantor) freezeFragments(ids []uint64, getExempt func(id uint64) *lease.Session) *freeze {
	frozen := grantor.freezeWholeFragments(ids, getExempt)
	for _, id := range ids {
		frozen.freezeParts(id, partChange{changesPath: true}, nil)
	}
	return frozen
}

// freezeForHandoff is freezeFragments that leaves the peer at site all its leases.
func (grantor *grantor) freezeForHandoff(ids []uint64, site uint32) *freeze {
	destination := grantor.table.GetSession(lease.Holder{Site: site})
	frozen := grantor.freezeWholeFragments(ids, func(uint64) *lease.Session { return destination })
	for _, id := range ids {
		frozen.freezeParts(id, partChange{changesPath: true}, destination)
	}
	frozen.recalled = nil // A handoff is not contention.
	return frozen
}

// freezeOperations is freezeFragments for the fragments of operations. It leaves the leases on the parts that they do not change.
func (grantor *grantor) freezeOperations(operations []*pb.Operation, getExempt func(id uint64) *lease.Session) *freeze {
	ids := listLeasedFragments(operations)
	frozen := grantor.freezeWholeFragments(ids, getExempt)
	for _, id := range ids {
		change := describePartChange(id, operations)
		frozen.freezeParts(id, change, nil)
		// The removal of a tree would have to recall each path again, for the directory's own removal.
		if slices.Contains(frozen.recalled, id) && (change.changesAllNames || slices.ContainsFunc(operations, isAddition)) {
			grantor.pushPathLeases(id)
		}
	}
	return frozen
}

func isAddition(operation *pb.Operation) bool {
	return operation.GetSetEntry().GetEntry().GetFileType() != 0
}

// pushPathLeases sends the path of directory to each peer whose lease on it is being recalled. The recall follows it.
func (grantor *grantor) pushPathLeases(directory uint64) {
	if !fragment.HasParts(directory) || !grantor.env.HasLeaderLease() {
		return
	}
	for _, peer := range grantor.peers.all {
		session := grantor.table.GetSession(lease.Holder{Site: peer.site})
		if session == nil || !session.IsRecalled(directory) {
			continue
		}
		grant := &pb.Grant{Inode: grantor.view.GetHeader(directory), OwnerSite: grantor.config.Site}
		if grantor.leaseParts(grant, session, nil, grantor.view.GetIntents(directory)); grant.PathSerial != 0 {
			reply := &pb.Reply{Session: session.Number, Grants: []*pb.Grant{grant}}
			grantor.sendOneWay(grantor.getPeerAddress(peer.site), &pb.Message{RequestId: getPushID(peer.term), Body: &pb.Message_Reply{Reply: reply}})
		}
	}
}

// leaseParts adds to grant the leases on the path of an owned directory and on name, if that
// is missing. A peer gets them where it has lost, or cannot have, the lease on the whole directory.
func (grantor *grantor) leaseParts(grant *pb.Grant, session *lease.Session, read *pb.Read, intents []*pb.Intent) {
	id, name := grant.Inode.GetId(), read.GetName()
	pathKey := fragment.GetPathKey(id)
	if session == nil || !fragment.HasParts(id) {
		return
	}
	isMount := session.Holder.Mount != 0
	if isMount && !read.GetLeasesPath() || !isMount && grant.Serial != 0 && session.GetSerial(pathKey) == 0 && !read.GetLeasesName() {
		return
	}
	var prepared []*pb.Operation
	for _, intent := range intents {
		prepared = append(prepared, intent.Prepare.Operations...)
	}
	change := describePartChange(id, prepared)
	if change.changesPath || grantor.isFrozen(pathKey) {
		return
	}
	grant.PathSerial = grantor.table.GrantPart(session, id, pathKey, grantor.config.Site)
	if isMount || len(name) == 0 || grant.Inode.Writer != nil || grantor.view.GetEntry(id, name).Child != 0 {
		return
	}
	// A read has waited for the intents on its name.
	if nameKey := fragment.GetNameKey(id, name); grantor.frozen[nameKey]+grantor.frozen[getAllNamesKey(id)] == 0 {
		grant.NameSerial, grant.MissingName = grantor.table.GrantPart(session, id, nameKey, grantor.config.Site), name
	}
}

// isEarlyRefresh reports whether request is a path walk under a path lease, which should not get back the lease on a directory that still changes.
func (grantor *grantor) isEarlyRefresh(request *pb.Message) bool {
	session := grantor.table.GetSession(getHolder(request.From))
	if !request.GetRead().IsWalk || request.GetRead().ListedDirectory != 0 || session == nil || session.GetSerial(fragment.GetPathKey(request.Fragment)) == 0 {
		return false
	}
	minPause := burstGap
	if request.Class >= pb.Class_CLASS_PREFETCH {
		minPause = quietDuration
	} else if request.GetRead().KnownDataVersion == 0 {
		return false // The peer has no listing to predict entries from.
	}
	recent, found := grantor.contention.Peek(request.Fragment)
	return found && grantor.env.Now().Sub(recent.lastMutation) < minPause
}

// dropReleasedLeases drops the leases that a peer's mutation has discarded, so that they need no recall.
func (grantor *grantor) dropReleasedLeases(request *pb.Message) {
	released := request.GetMutation().Released
	for _, serial := range released {
		if session := grantor.findKeepingSession(getHolder(request.From), serial.Fragment, released); session != nil && session.Holder.Mount == 0 {
			grantor.table.Drop(session, serial.Fragment)
		}
	}
}
