package lease

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const ownerSite = 1

var (
	testHolder    = Holder{Site: 2}
	testDirectory = fragment.NewID(ownerSite, 0, 1, true)
)

func makeReply(table *Table, inode *pb.Inode, now clock.Instant) *pb.Reply {
	session := table.OpenSession(testHolder, now)
	return &pb.Reply{
		Session: session.Number,
		Grants:  []*pb.Grant{{Inode: inode, OwnerSite: ownerSite, Serial: table.Grant(session, inode.Id, ownerSite), HasAllEntries: true}},
		Renewal: session.Renew(now, int64(now), []*pb.Expiry{{OwnerSite: ownerSite, DurationNs: int64(Duration)}}),
	}
}

// The grantor changes a fragment as soon as its recalls are effective. Messages are lost, repeated
// and reordered. The holder must never have a usable lease on an old version.
func TestHolderNeverServesAnOldVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, cache, now := NewTable(1, 2), NewCache(1<<20), clock.Instant(1)
		versions, isFrozen := [3]uint64{}, [3]bool{}
		var network []func()
		acknowledge := func(session uint64, invalidation Invalidation) {
			network = append(network, func() { table.Acknowledge(testHolder, &pb.RecallAck{Session: session, Recalls: invalidation.Recalls}) })
		}
		drawIndex := rapid.IntRange(0, len(versions)-1)
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(t *rapid.T) {
				if index := drawIndex.Draw(t, "index"); !isFrozen[index] {
					reply := makeReply(table, &pb.Inode{Id: uint64(index), Version: versions[index]}, now)
					network = append(network, func() { acknowledge(reply.Session, cache.Accept(ownerSite, reply.CloneVT())) })
				}
			},
			"recall": func(t *rapid.T) {
				index := drawIndex.Draw(t, "index")
				isFrozen[index] = true
				table.Recall(uint64(index), nil)
				table.TakeUnsent(func(_ Holder, recalls *pb.Recalls) {
					network = append(network, func() { acknowledge(recalls.Session, cache.Recall(ownerSite, recalls)) })
				})
			},
			"deliver": func(t *rapid.T) {
				if len(network) > 0 {
					network[len(network)-1-rapid.IntRange(0, len(network)-1).Draw(t, "age")]()
				}
			},
			"advance": func(t *rapid.T) {
				now = now.Add(time.Duration(rapid.IntRange(0, 30).Draw(t, "ticks")) * 100 * time.Millisecond)
				for _, session := range table.ListExpired(now) {
					table.CloseSession(session)
				}
			},
			"": func(t *rapid.T) {
				for index := range versions {
					if isFrozen[index] && table.GetRecallDeadline(uint64(index)) <= now {
						versions[index]++
						isFrozen[index] = false
					}
					if inode, _, expiry := cache.GetInode(uint64(index), now); expiry != 0 && inode.Version != versions[index] {
						t.Fatalf("fragment %d is leased at version %d, current is %d", index, inode.Version, versions[index])
					}
				}
			},
		})
	})
}

func TestForgottenRecallStillOvertakesItsGrant(t *testing.T) {
	table, cache := NewTable(1, 1<<20), NewCache(1<<20)
	delayed := makeReply(table, &pb.Inode{Id: testDirectory}, 1)
	table.Recall(testDirectory, nil)
	for id := range uint64(3 * maxRecallSerials) {
		table.Grant(table.GetSession(testHolder), id, ownerSite)
		table.Recall(id, nil)
	}
	table.TakeUnsent(func(_ Holder, recalls *pb.Recalls) { cache.Recall(ownerSite, recalls) })
	cache.Accept(ownerSite, delayed)
	if _, _, expiry := cache.GetInode(testDirectory, 2); expiry != 0 {
		t.Fatal("the recalled grant is usable")
	}
}

func beginCreate(cache *Cache, name string) *pb.Mutation {
	mutation := &pb.Mutation{Kind: &pb.Mutation_Create{Create: &pb.Create{Directory: testDirectory, Name: []byte(name)}}}
	mutation.Kept = cache.BeginMutation(mutation, 2)
	return mutation
}

func makePatch(mutation *pb.Mutation, version uint64) *pb.Reply {
	return &pb.Reply{Session: mutation.Kept[0].Session, Grants: []*pb.Grant{{
		Inode: &pb.Inode{Id: testDirectory, Version: version, DataVersion: version}, Serial: mutation.Kept[0].Serial, IsPatch: true,
		Entries: []*pb.Entry{{Name: mutation.GetCreate().Name, Child: 2 * version}},
	}}}
}

func TestPatchesApplyInAnyOrderAndHideWhatTheyChange(t *testing.T) {
	cache := NewCache(1 << 20)
	cache.Accept(ownerSite, makeReply(NewTable(1, 10), &pb.Inode{Id: testDirectory, Version: 1, DataVersion: 1}, 1))
	first, second := beginCreate(cache, "a"), beginCreate(cache, "b")
	cache.EndMutation(second, makePatch(second, 3))
	for name, expected := range map[string]bool{"a": false, "b": true, "other": true} {
		if _, expiry := cache.GetEntry(testDirectory, name, 2); (expiry != 0) != expected {
			t.Errorf("entry %q is leased: %t, expected %t", name, expiry != 0, expected)
		}
	}
	if _, expiry := cache.ListEntries(testDirectory, 2); expiry != 0 {
		t.Error("the listing is leased during a mutation")
	}
	cache.EndMutation(first, makePatch(first, 2))
	if entries, _ := cache.ListEntries(testDirectory, 2); len(entries) != 2 || cache.GetKnownDataVersion(testDirectory) != 3 {
		t.Fatalf("entries = %v at data version %d", entries, cache.GetKnownDataVersion(testDirectory))
	}
}

func TestUnknownOutcomeDiscardsAPartlyPatchedListing(t *testing.T) {
	cache := NewCache(1 << 20)
	cache.Accept(ownerSite, makeReply(NewTable(1, 10), &pb.Inode{Id: testDirectory, Version: 1, DataVersion: 1}, 1))
	first, second := beginCreate(cache, "a"), beginCreate(cache, "b")
	cache.EndMutation(second, makePatch(second, 3))
	cache.EndMutation(first, nil)
	if _, expiry := cache.GetEntry(testDirectory, "a", 2); expiry != 0 || cache.GetKnownDataVersion(testDirectory) != 0 {
		t.Fatal("the listing without entry a is still usable")
	}
}

func TestCacheEvictsTheLeastRecentlyUsed(t *testing.T) {
	table, cache := NewTable(1, 100), NewCache(3*objectOverheadBytes)
	for id := range uint64(4) {
		cache.Accept(ownerSite, makeReply(table, &pb.Inode{Id: id}, 1))
		cache.GetInode(0, 2)
	}
	for id, expected := range []bool{true, false, true, true} {
		if inode, _ := cache.GetRetained(uint64(id)); (inode != nil) != expected {
			t.Errorf("fragment %d is cached: %t, expected %t", id, inode != nil, expected)
		}
	}
}

func TestFullTableEvictsOldFilesBeforeDirectories(t *testing.T) {
	const directory, oldFile, newFile, addedFile = 1, 2, 4, 6
	table := NewTable(1, 3)
	session := table.OpenSession(Holder{Site: 1, Mount: 1}, 1)
	for _, id := range []uint64{directory, oldFile, newFile, addedFile} {
		table.Grant(session, id, 1)
	}
	for id, expected := range map[uint64]bool{directory: true, oldFile: false, newFile: false, addedFile: true} {
		if isLeased := session.GetSerial(id) != 0; isLeased != expected {
			t.Errorf("fragment %d is leased: %t, expected %t", id, isLeased, expected)
		}
	}
}
