package volume

import (
	"context"
	"errors"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// HasRootSquash reports whether the volume's certificate has root squash.
func (volume *Volume) HasRootSquash() bool { return volume.config.Connection.GetIdentity().RootSquash }

// CheckSquashedAccess returns EACCES unless caller, after root squash, has access to id. A caller with capabilities
// must also be able to search its ancestors, because the kernel lets it through cached names unchecked.
func (volume *Volume) CheckSquashedAccess(ctx context.Context, caller *pb.Credentials, id uint64, access permission.Access) error {
	squashed := permission.SquashRoot(caller)
	links, err := volume.readPermittedLinks(ctx, squashed, id, access)
	if err != nil || caller.Uid != 0 && caller.Capabilities&(1<<unix.CAP_DAC_OVERRIDE|1<<unix.CAP_DAC_READ_SEARCH) == 0 {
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
	if !permission.IsGranted(caller, access, attributes.GetPermissions()) {
		return nil, syscall.EACCES
	}
	return volume.getLinks(ctx, view)
}

// getEffectiveCaller returns caller as the owners see it.
func (volume *Volume) getEffectiveCaller(caller *pb.Credentials) *pb.Credentials {
	if volume.HasRootSquash() {
		return permission.SquashRoot(caller)
	}
	return caller
}
