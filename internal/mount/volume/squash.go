package volume

import (
	"context"
	"errors"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// HasRootSquash reports whether the volume's certificate has root squash.
func (volume *Volume) HasRootSquash() bool { return volume.config.Connection.GetIdentity().RootSquash }

// CheckSquashedAccess returns EACCES unless caller, after root squash, has access to id. User 0 must
// also be able to search its ancestors, because the kernel lets root through cached names unchecked.
func (volume *Volume) CheckSquashedAccess(ctx context.Context, caller *pb.Credentials, id uint64, access permission.Access) error {
	squashed := permission.SquashRoot(caller)
	links, err := volume.readPermittedLinks(ctx, squashed, id, access)
	if err != nil || caller.Uid != 0 {
		return err
	}
	for _, link := range links {
		if err = volume.checkAncestors(ctx, squashed, link.Directory); !errors.Is(err, syscall.EACCES) {
			break
		}
	}
	return err
}

func (volume *Volume) checkAncestors(ctx context.Context, caller *pb.Credentials, directory uint64) error {
	for range fragment.MaxAncestorCount {
		links, err := volume.readPermittedLinks(ctx, caller, directory, permission.Search)
		if len(links) == 0 {
			return err
		}
		directory = links[0].Directory
	}
	return syscall.ELOOP
}

// readPermittedLinks returns the parent links of id if caller has access to it.
func (volume *Volume) readPermittedLinks(ctx context.Context, caller *pb.Credentials, id uint64, access permission.Access) ([]*pb.ParentLink, error) {
	view, attributes, err := volume.readAttributes(ctx, id, session.Query{})
	if err != nil {
		return nil, err
	}
	if !permission.IsGranted(caller, access, attributes.Mode, attributes.UID, attributes.GID) {
		return nil, syscall.EACCES
	}
	return volume.getLinks(ctx, view)
}

// claimOwnership returns caller with Credentials.owned set for the children of entries, under root
// squash. A child that cannot be read is left out: the mutation then reports the cause.
func (volume *Volume) claimOwnership(ctx context.Context, caller *pb.Credentials, entries []*pb.Entry) *pb.Credentials {
	if !volume.HasRootSquash() {
		return caller
	}
	claimant := permission.SquashRoot(caller)
	for _, entry := range entries {
		if entry.Child == 0 {
			continue
		}
		if child, err := volume.GetAttributes(ctx, entry.Child); err == nil && child.UID == claimant.Uid {
			claimant.Owned = append(claimant.Owned, entry.Child)
		}
	}
	return claimant
}
