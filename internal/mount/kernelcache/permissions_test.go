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

func TestNewModeNeedsARefreshUntilItIsConfirmed(t *testing.T) {
	cache := New(lockedDirectoryKernel{}, slog.Default())
	former := volume.Attributes{ID: fragment.NewID(1, 0, 5, false), Mode: syscall.S_IFREG | 0o640, LinkCount: 1}
	current := former
	current.Mode |= 0o004
	grant := cache.BeginGrant()
	nodeID, _ := grant.AddInode(fragment.RootID, &former)
	if cache.NeedsRefresh(nodeID, &former, 0) || cache.NeedsRefresh(nodeID, &current, time.Second) {
		t.Error("an unchanged mode, or one that the kernel may not store yet, needs a refresh")
	}
	for replyCount := range 2 {
		if !cache.NeedsRefresh(nodeID, &current, 0) {
			t.Errorf("after %d replies with the new mode, it needs no refresh", replyCount)
		}
		grant = cache.BeginGrant()
		grant.AddAttributes(nodeID, &current)
	}
	if cache.ConfirmPermissions(nodeID, &current); cache.NeedsRefresh(nodeID, &current, 0) {
		t.Error("a confirmed mode needs a refresh")
	}
}

func TestLateReplyDoesNotRestoreAnOlderACL(t *testing.T) {
	cache := New(lockedDirectoryKernel{}, slog.Default())
	former := volume.Attributes{ID: fragment.NewID(1, 0, 5, false), Mode: syscall.S_IFREG | 0o640, LinkCount: 1, ACL: "former", CtimeNs: 1}
	current := former
	current.ACL, current.CtimeNs = "current", 2
	grant, lateGrant := cache.BeginGrant(), cache.BeginGrant()
	nodeID, _ := grant.AddInode(fragment.RootID, &former)
	grant.AddAttributes(nodeID, &current)
	if lateGrant.AddAttributes(nodeID, &former); cache.GetSentACL(nodeID) != current.ACL {
		t.Errorf("after a concurrent reply the ACL is %q, expected %q", cache.GetSentACL(nodeID), current.ACL)
	}
	grant = cache.BeginGrant() // A change time can decrease if it was in the future.
	if grant.AddAttributes(nodeID, &former); cache.GetSentACL(nodeID) != former.ACL {
		t.Errorf("after a later reply the ACL is %q, expected %q", cache.GetSentACL(nodeID), former.ACL)
	}
}

func TestLookupDoesNotSkipAHigherLinkCount(t *testing.T) {
	for _, linkCount := range []uint32{1, 2} {
		cache := New(lockedDirectoryKernel{}, slog.Default())
		attributes := volume.Attributes{ID: fragment.NewID(1, 0, 5, false), Mode: syscall.S_IFREG | 0o640, LinkCount: 1}
		grant := cache.BeginGrant()
		grant.AddInode(fragment.RootID, &attributes)
		attributes.LinkCount, attributes.CtimeNs = linkCount, 1
		if isSkipped := cache.skipPermissions(&attributes, SizeUnused, Requester{}); isSkipped != (linkCount == 1) {
			t.Errorf("the kernel ignores a reply with %d links: %v, expected %v", linkCount, isSkipped, !isSkipped)
		}
	}
}
