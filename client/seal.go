package client

import (
	"context"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// SealOptions configures Seal. The zero value seals a tree in place, without copies.
type SealOptions struct {
	// As, if not empty, leaves the source writable and creates the sealed tree at this new path.
	As string
	// CopyAt names the sites that keep a durable copy, which they read while they are cut off. If one site
	// alone would have part of the tree, a second one gets a copy too.
	CopyAt []string
	// Wait returns only when each copy is durable and its path pinned. Otherwise the sites finish them by themselves.
	Wait bool
	// Report, if not nil, is called serially and must not block.
	Report func(Progress)
}

// SealInfo describes a sealed tree.
type SealInfo struct {
	Time time.Time
	// Copies names the sites whose copy is durable and has a pinned path, and PendingCopies the others.
	Copies, PendingCopies []string
}

func (client *Client) describeSeal(seal *pb.Seal) *SealInfo {
	if seal == nil {
		return nil
	}
	listNames := func(siteMask uint32) []string { return client.getConfig().ListSiteNames(fragment.ListSites(siteMask)) }
	return &SealInfo{Time: time.Unix(0, seal.TimeNs), Copies: listNames(seal.CompleteSites), PendingCopies: listNames(seal.CopySites &^ seal.CompleteSites)}
}

// Seal atomically replaces the directory path by an immutable tree with the same content, in which each
// change fails with EROFS. On a sealed tree it only adds copies. It fails with EBUSY if a file is open for
// writing, except with options.As, which takes what was saved at one instant. The user must own each file and directory, or be able to read it and, without options.As, to write it.
func (client *Client) Seal(ctx context.Context, path string, options SealOptions) error {
	return client.useTreeName(ctx, "seal", path, followLast, func(source location) (err error) {
		request := volume.SealRequest{Source: source.inode, IsSnapshot: options.As != "", Wait: options.Wait, Report: convertReport(options.Report)}
		if request.CopySites, err = client.getConfig().FindSiteNumbers(options.CopyAt); err != nil {
			return err
		}
		target := source
		if request.IsSnapshot {
			if target, err = client.resolvePath(ctx, options.As, changeLast); err != nil {
				return err
			}
		}
		if err := client.checkNameChange(target); err != nil {
			return err
		}
		request.Target = target.getName()
		return client.volume.Seal(ctx, client.caller, request)
	})
}

// Unseal atomically replaces the sealed tree at path by an ordinary one with the same content. Open files keep the
// sealed tree. The user must own its top directory or have sealed it. report is that of SealOptions.
func (client *Client) Unseal(ctx context.Context, path string, report func(Progress)) error {
	return client.replaceSealed(ctx, path, false, report)
}

// RemoveSealed is Unseal followed by RemoveAll, in one step that needs no free space. A symbolic link gives ENOTDIR.
func (client *Client) RemoveSealed(ctx context.Context, path string) error {
	return client.replaceSealed(ctx, path, true, nil)
}

func (client *Client) replaceSealed(ctx context.Context, path string, isRemoved bool, report func(Progress)) error {
	follows := followLast
	if isRemoved {
		follows = changeLast
	}
	return client.useTreeName(ctx, "unseal", path, follows, func(found location) error {
		if found.inode.Mode&syscall.S_IFMT == syscall.S_IFLNK {
			return syscall.ENOTDIR
		}
		if err := client.checkNameChange(found); err != nil {
			return err
		}
		return client.volume.Unseal(ctx, client.caller, found.getName(), isRemoved, convertReport(report))
	})
}

// useTreeName is useLocation for a path that must exist.
func (client *Client) useTreeName(ctx context.Context, operation, path string, follows symlinkPolicy, use func(location) error) error {
	return client.useLocation(ctx, operation, path, follows, func(found location) error {
		if found.inode.ID == 0 {
			return syscall.ENOENT
		}
		return use(found)
	})
}
