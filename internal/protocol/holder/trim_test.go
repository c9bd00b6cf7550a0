package holder

import (
	"context"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestFullCacheKeepsTheOnlyFragmentOfAShardWhileItIsUsed(t *testing.T) {
	session := NewSession(Config{Site: testSite, ShardCount: 2, Mount: 1, CacheBytes: 64 << 10}, newFixture(t), nil)
	var now clock.Instant
	// useFragment caches id, and reports whether it already was.
	useFragment := func(id uint64) bool {
		cache := session.getShard(id).cache
		_, _, expiry := cache.GetInode(id, now)
		cache.Accept(testSite, &pb.Reply{
			Session: testSession, Renewal: &pb.Renewal{Expiries: []*pb.Expiry{{OwnerSite: testSite, DurationNs: 1 << 62}}},
			Grants: []*pb.Grant{{Inode: &pb.Inode{Id: id}, Serial: 1, OwnerSite: testSite}},
		})
		return expiry != 0
	}
	useFragment(fragment.RootID)
	for sequence := range uint64(1000) {
		now++
		useFragment(fragment.NewID(testSite, 1, sequence, false))
		session.runTick(tick{now: now})
		if usedBytes := session.shards[0].Load().cache.GetUsedBytes() + session.shards[1].Load().cache.GetUsedBytes(); usedBytes > session.cacheBytes {
			t.Fatalf("the caches use %d bytes, the limit is %d", usedBytes, session.cacheBytes)
		}
		if !useFragment(fragment.RootID) {
			t.Fatalf("the root was evicted after %d files", sequence+1)
		}
	}
}

func TestTrimEndsWhenOnlyFragmentsOfUnresolvedMutationsRemain(t *testing.T) {
	site := newFixture(t)
	site.startRead(testFile)
	site.sendGrants(site.takeRequest(), makeGrant(testFile, 1, 1))
	site.Go(func() {
		_, _ = site.session.Mutate(context.Background(), &pb.Mutation{Kind: &pb.Mutation_Update{Update: &pb.Operation{Fragment: testFile}}}, func([]uint64) {})
	})
	site.scheduler.Run()
	site.session.trimCaches(1<<20, site.Now())
	if _, isKept := site.session.PeekKept(testFile, false); !isKept {
		t.Error("the trim ended the lease that the mutation keeps")
	}
}

func TestGuessesEvictOnlyFragmentsThatAreNotInUse(t *testing.T) {
	const usedCount = 80 // They fill most of the cache.
	session := NewSession(Config{Site: testSite, ShardCount: 1, Mount: 1, CacheBytes: 64 << 10}, newFixture(t), nil)
	cache, now := session.getShard(fragment.RootID).cache, clock.Instant(time.Hour)
	isCached := func(sequence uint64) bool {
		inode, _ := cache.GetRetained(fragment.NewID(testSite, 0, sequence, false))
		return inode != nil
	}
	addFragments := func(first, count uint64, areRead bool) {
		for sequence := first; sequence < first+count; sequence++ {
			now++
			id := fragment.NewID(testSite, 0, sequence, false)
			reply := &pb.Reply{
				Session: testSession, Renewal: &pb.Renewal{Expiries: []*pb.Expiry{{OwnerSite: testSite, DurationNs: 1 << 62}}},
				Grants: []*pb.Grant{{Inode: &pb.Inode{Id: id}, Serial: 1, OwnerSite: testSite}},
			}
			cache.IgnoreUse(func() { cache.GetInode(id, now) })
			cache.Accept(testSite, reply)
			cache.MarkGuesses(reply.Grants)
			cache.IgnoreUse(func() { cache.GetInode(id, now) })
			if areRead {
				cache.GetInode(id, now)
			}
			session.trimCaches(cache.GetUsedBytes()-session.cacheBytes, now)
		}
	}
	addFragments(1, usedCount, true)
	addFragments(1000, 1000, false)
	for sequence := uint64(1); sequence <= usedCount; sequence++ {
		if !isCached(sequence) {
			t.Fatalf("guesses evicted fragment %d, which had just been read", sequence)
		}
	}
	now = now.Add(time.Minute)
	addFragments(2000, usedCount, false)
	if isCached(1) || !isCached(2000) {
		t.Errorf("a minute later, the idle fragment is cached: %t, and the first new guess: %t; expected only the guess", isCached(1), isCached(2000))
	}
}
