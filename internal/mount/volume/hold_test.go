package volume

import (
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// requireHeldAtFirstSite requires that site 1 owns and holds each of ids.
func (volume testVolume) requireHeldAtFirstSite(ids ...uint64) {
	volume.t.Helper()
	for _, id := range ids {
		if inode := volume.inspectInode(id); inode.HoldSite != 1 || inode.Epoch != 1 {
			volume.t.Errorf("%s has hold site %d and epoch %d, expected 1 and 1", (&walk{volume: volume.Volume}).formatInodePath(inode), inode.HoldSite, inode.Epoch)
		}
	}
}

func TestForbiddenHoldAndMoveChangeNothing(t *testing.T) {
	const depth = 20
	_, near, far := startTwoSites(t)
	user, ctx := &pb.Credentials{Uid: 7, Gid: 8}, t.Context()
	directories := []uint64{near.makeDirectory("shows")}
	for index := range depth {
		creator := user
		if index == depth-1 {
			creator = nil
		}
		entry, err := near.MakeNode(ctx, creator, directories[index], "child", syscall.S_IFDIR|0o755, 0)
		requireErrno(t, err, 0)
		directories = append(directories, entry.Attributes.ID)
	}
	subtree := Subtree{Root: directories[1], Permit: permission.NewSubtreeCheck(user, permission.Write)}
	requireErrno(t, far.HoldTree(ctx, user, subtree, 2), syscall.EACCES)
	requireErrno(t, far.HoldTree(ctx, user, subtree, 0), syscall.EACCES)
	requireErrno(t, far.MoveTree(ctx, subtree, 2, true), syscall.EACCES)
	near.requireHeldAtFirstSite(directories...)
}

func TestHoldAtUnreachableSiteIsUndone(t *testing.T) {
	cluster, near, _ := startTwoSites(t)
	directory := near.makeDirectory("shot")
	handle := near.createFile(directory, "scene", []byte("scene"))
	requireErrno(t, handle.Release(t.Context()), 0)
	cluster.SetSiteDown(2, true)
	time.Sleep(fragment.CutTimeout) // No release starts after that.
	requireErrno(t, near.HoldTree(t.Context(), nil, Subtree{Root: directory}, 2), syscall.EHOSTUNREACH)
	near.requireHeldAtFirstSite(directory, handle.GetFile())
}
