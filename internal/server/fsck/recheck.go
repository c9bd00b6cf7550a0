package fsck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const maxKeysPerRead = 4096

// recheckDelays precede the readings of a suspect. They give a slow third replica time to store an extent.
var recheckDelays = [...]time.Duration{0, 250 * time.Millisecond, time.Second}

type lookupKey struct {
	fragment uint64
	name     string
}

// reading is one round of point reads.
type reading struct {
	fragments map[lookupKey]observation
	// replicas lacks the extents whose site did not answer.
	replicas     map[extentID]*pb.FsckReplicaCounts
	getSiteName  func(uint32) string
	removedSites uint32
	isForRepair  bool
}

// suspect is something that looked damaged in the scan.
type suspect interface {
	listKeys() []lookupKey
	// findDamage returns nil unless current shows damage.
	findDamage(current *reading) *finding
}

// recheckSuspects reports the suspects that every reading shows as damaged, the last two identically.
func (audit *audit) recheckSuspects(ctx context.Context, suspects []suspect) {
	previous := make([]finding, len(suspects))
	for round, delay := range recheckDelays {
		if len(suspects) == 0 || audit.sleep(ctx, delay) != nil {
			return
		}
		current, remainingCount := audit.readSuspects(ctx, suspects), 0
		for index, candidate := range suspects {
			found, isLastRound := candidate.findDamage(current), round == len(recheckDelays)-1
			if found == nil || isLastRound && *found != previous[index] {
				audit.damage.addUnconfirmed(candidate, found, current)
				continue
			}
			if isLastRound {
				audit.addFinding(found)
				audit.damage.addSuspect(candidate, found, current)
			}
			suspects[remainingCount], previous[remainingCount] = candidate, *found
			remainingCount++
		}
		suspects = suspects[:remainingCount]
	}
}

// readSuspects reads the replicas of extents before their files, so that a file which still names
// an extent named it when the replicas were counted.
func (audit *audit) readSuspects(ctx context.Context, suspects []suspect) *reading {
	current := &reading{fragments: map[lookupKey]observation{}, getSiteName: audit.client.GetSiteName, removedSites: audit.removedSites, isForRepair: audit.damage != nil}
	var extents []extentSuspect
	keysByShard := map[uint32][]lookupKey{}
	for _, candidate := range suspects {
		if extent, isExtent := candidate.(extentSuspect); isExtent {
			extents = append(extents, extent)
		}
		for _, key := range candidate.listKeys() {
			if _, isListed := current.fragments[key]; !isListed {
				current.fragments[key] = nil
				shard := fragment.GetShard(key.fragment)
				keysByShard[shard] = append(keysByShard[shard], key)
			}
		}
	}
	current.replicas = audit.countReplicas(ctx, extents)
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(concurrentShardCount)
	for shard, keys := range keysByShard {
		for batch := range slices.Chunk(keys, maxKeysPerRead) {
			group.Go(func() error {
				observations := audit.readKeys(ctx, shard, batch)
				mutex.Lock()
				defer mutex.Unlock()
				for index, key := range batch {
					current.fragments[key] = observations[index]
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No function returns an error.
	return current
}

func (audit *audit) readKeys(ctx context.Context, shard uint32, keys []lookupKey) []observation {
	read, observations := &pb.FsckRead{Shard: shard}, make([]observation, len(keys))
	for index, key := range keys {
		read.Keys = append(read.Keys, &pb.FsckKey{Fragment: key.fragment, Name: []byte(key.name)})
		observations[index] = make(observation, len(audit.sites))
	}
	audit.runAtSites(func(siteIndex int, site uint32) {
		page := &pb.FsckPage{} // A damaged entry can name a shard that does not exist, and so stores nothing.
		if shard < audit.client.GetConfig().ShardCount {
			page = audit.readPage(ctx, site, read)
		}
		for index := range keys {
			observations[index][siteIndex] = siteRecord{site: site, page: page}
			if index < len(page.GetRecords()) {
				observations[index][siteIndex].record = page.Records[index]
			}
		}
	})
	return observations
}

// formatEvidence changes whenever the fragment moves and, with includeVersion, whenever it changes.
func (sites observation) formatEvidence(includeVersion bool) string {
	var evidence strings.Builder
	for _, stored := range sites {
		fmt.Fprint(&evidence, stored.record.GetEpoch(), stored.record.GetPointer().GetEpoch(), stored.record.GetPointer().GetSite(), ";")
		if includeVersion {
			fmt.Fprint(&evidence, stored.record.GetVersion(), ";")
		}
	}
	return evidence.String()
}

// findLastDestination returns the site that the newest pointer names, or 0 if the fragment was
// deleted or never left its home.
func (sites observation) findLastDestination() uint32 {
	var newest *pb.Pointer
	for _, stored := range sites {
		pointer := stored.record.GetPointer()
		if pointer != nil && pointer.Site == 0 {
			return 0
		}
		if pointer.GetEpoch() > newest.GetEpoch() {
			newest = pointer
		}
	}
	return newest.GetSite()
}

// isSettled reports that all sites answered, and that no transaction or handoff is changing the fragment.
func (sites observation) isSettled() bool {
	return sites.isComplete() && sites.countTransfers() == 0 &&
		!slices.ContainsFunc(sites, func(stored siteRecord) bool { return stored.record.GetHasIntent() })
}

// ownerSuspect is a fragment that did not have exactly one owner or transfer.
type ownerSuspect uint64

func (id ownerSuspect) listKeys() []lookupKey { return []lookupKey{{fragment: uint64(id)}} }

func (id ownerSuspect) findDamage(current *reading) *finding {
	return current.judgeOwners(lookupKey{fragment: uint64(id)})
}

func (current *reading) judgeOwners(key lookupKey) *finding {
	sites := current.fragments[key]
	owners := sites.listOwners()
	found := &finding{fragment: key.fragment, subject: fragment.Format(key.fragment), evidence: sites.formatEvidence(false)}
	// Without the destination's receive cursor, an outbox copy may be one that was installed long ago.
	if len(owners) > 1 || sites.isComplete() && len(owners)+sites.countTransfers() > 1 {
		var names []string
		for _, owner := range owners {
			names = append(names, fmt.Sprintf("%s (epoch %d)", current.getSiteName(owner.site), owner.record.Epoch))
		}
		found.kind, found.detail = multipleOwners, fmt.Sprintf("has the owners %v and %d transfers", names, sites.countTransfers())
		return found
	}
	if len(owners) > 0 || !sites.isSettled() {
		return nil
	}
	found.kind, found.detail = noOwner, "has no owner"
	if destination := sites.findLastDestination(); destination != 0 && !current.isLost(key) {
		found.detail += ", and was last handed to " + current.getSiteName(destination)
	} else if key.fragment != fragment.RootID || current.isForRepair {
		return nil
	}
	return found
}

// isLost reports whether the last owner of the fragment was a removed site. A remaining site that has had it
// since would have its rows, a newer pointer, or the tombstone of its deletion.
func (current *reading) isLost(key lookupKey) bool {
	sites, home := current.fragments[key], fragment.GetHome(key.fragment)
	if !sites.isSettled() || len(sites.listOwners()) > 0 || sites.isDeleted(key.fragment) {
		return false
	}
	return current.removedSites&(1<<cmp.Or(sites.findLastDestination(), home)) != 0
}

// isDeleted reports whether a site has the tombstone of id, which no site owns, or its home has no pointer.
func (sites observation) isDeleted(id uint64) bool {
	return slices.ContainsFunc(sites, func(stored siteRecord) bool {
		pointer := stored.record.GetPointer()
		return pointer != nil && pointer.Site == 0 || pointer == nil && stored.site == fragment.GetHome(id)
	})
}

// edge is a name, which its directory stores as an entry and its child as a parent link.
type edge struct {
	directory, child uint64
	name             string
}

func (name edge) listKeys() []lookupKey {
	return []lookupKey{{fragment: name.directory, name: name.name}, {fragment: name.child}}
}

func (name edge) findDamage(current *reading) *finding {
	keys := name.listKeys()
	for _, key := range keys {
		if found := current.judgeOwners(key); found != nil {
			return found
		}
	}
	directory, child := current.fragments[keys[0]], current.fragments[keys[1]]
	if !directory.isSettled() || !child.isSettled() {
		return nil
	}
	hasEntry := slices.ContainsFunc(directory, func(stored siteRecord) bool {
		return slices.ContainsFunc(stored.record.GetEntries(), func(entry *pb.Entry) bool { return entry.Child == name.child })
	})
	hasLink := slices.ContainsFunc(child, func(stored siteRecord) bool {
		return slices.ContainsFunc(stored.record.GetLinks(), func(link *pb.ParentLink) bool {
			return link.Directory == name.directory && string(link.Name) == name.name
		})
	})
	// The children of a detached tree lose their links before it is deleted.
	if hasEntry == hasLink || hasEntry && name.directory != fragment.RootID && directory.getParent() == 0 {
		return nil
	}
	// Each change of the entry also changes the child's version, so a busy directory hides nothing.
	found := &finding{
		kind: danglingEntry, fragment: name.directory, subject: fmt.Sprintf("name %q in %s", name.name, fragment.Format(name.directory)),
		detail:   fmt.Sprintf("has an entry for %s, which is absent or has no such link", fragment.Format(name.child)),
		evidence: directory.formatEvidence(false) + child.formatEvidence(true),
	}
	if hasLink {
		found.detail = fmt.Sprintf("is a link of %s, but has no such entry", fragment.Format(name.child))
	}
	if current.isLost(keys[0]) || current.isLost(keys[1]) {
		found.detail += ": that was lost with a removed site, and --repair frees or restores the name"
	}
	if hasLink && current.isForRepair {
		found.evidence = "" // The transaction that repairs a link checks it, so a busy child need not wait.
	}
	return found
}
