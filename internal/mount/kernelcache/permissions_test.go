package kernelcache

import (
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestEquivalentPermissionsGrantTheSameAccess(t *testing.T) {
	random, equivalentCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 100_000 {
		old := permissions{syscall.S_IFREG | random.Uint32N(0o10000), 1 + random.Uint32N(2), 1 + random.Uint32N(2), ""}
		current := permissions{old.mode ^ 1<<random.IntN(12) ^ 1<<random.IntN(12), 1 + random.Uint32N(2), 1 + random.Uint32N(2), ""}
		caller := &pb.Credentials{Uid: 1 + random.Uint32N(2), Gid: 1 + random.Uint32N(2), Groups: []uint32{random.Uint32N(3)}}
		if !old.isEquivalent(current, Requester{UID: caller.Uid, GID: caller.Gid}) {
			continue
		}
		equivalentCount++
		for _, access := range []permission.Access{permission.Search, permission.Write, permission.Read} {
			if permission.IsGranted(caller, access, permission.Attributes{Mode: old.mode, UID: old.uid, GID: old.gid}) != permission.IsGranted(caller, access, permission.Attributes{Mode: current.mode, UID: current.uid, GID: current.gid}) ||
				(old.mode^current.mode)&0o7000 != 0 {
				t.Fatalf("%+v and %+v are equivalent for %v, but differ in access %d or a special bit", old, current, caller, access)
			}
		}
	}
	if equivalentCount == 0 {
		t.Error("no pair of permissions was equivalent")
	}
}

func TestReplyWithOlderPermissionsOvertakesOnlyEarlierRequests(t *testing.T) {
	cache := New(lockedDirectoryKernel{}, slog.Default())
	former := volume.Attributes{ID: fragment.NewID(1, 0, 5, false), Mode: syscall.S_IFREG | 0o640, LinkCount: 1}
	current := former
	current.Mode |= 0o004
	grant := cache.BeginGrant()
	nodeID, _ := grant.AddInode(fragment.RootID, &former)
	if cache.MayIgnorePermissions(nodeID, &former, time.Hour) {
		t.Error("unchanged permissions need a refresh")
	}
	for replyCount := range 2 {
		// The negative age stands for a request that arrives long after the reply.
		for requestAge, expected := range map[time.Duration]bool{time.Hour: true, -time.Hour: false} {
			if actual := cache.MayIgnorePermissions(nodeID, &current, requestAge); actual != expected {
				t.Errorf("after %d replies with the new mode, a request of age %v gives %t, expected %t", replyCount, requestAge, actual, expected)
			}
		}
		grant = cache.BeginGrant()
		grant.AddAttributes(nodeID, &current)
	}
}
