package client

import (
	"context"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// Location is where one file or directory is owned. Sites and nodes are given by name.
type Location struct {
	Owner string
	// Epoch is 1 at creation and increases with each move.
	Epoch uint64
	// Replicas are the nodes that store its metadata.
	Replicas []string
	// BytesBySite sums a file's stored bytes by the site that keeps their durable replicas.
	BytesBySite map[string]uint64
	// Seal is nil outside sealed trees.
	Seal *SealInfo
}

// Distribution is where the files and directories of a subtree are owned.
type Distribution struct {
	FragmentsBySite, BytesBySite map[string]uint64
}

// Progress is the state of an operation on a subtree. The totals grow while the subtree is walked.
// A fragment is a file or a directory.
type Progress struct {
	DoneFragments, TotalFragments, DoneBytes, TotalBytes uint64
	// SkippedSealedTrees counts the sealed trees that a move has left, wholly or in part, at other sites than its destination.
	SkippedSealedTrees uint64
}

func (client *Client) getConfig() *cluster.Config {
	return client.volume.GetConnection().GetAdminClient().GetConfig()
}

// Locate returns the location of path. It does not count as use.
func (client *Client) Locate(ctx context.Context, path string) (result Location, err error) {
	err = client.usePermitted(ctx, "locate", path, 0, func(id uint64) error {
		found, err := client.volume.Locate(ctx, id)
		if err == nil {
			result = Location{client.getConfig().GetSiteName(found.OwnerSite), found.Inode.Epoch, found.Replicas, client.getConfig().NameSites(found.BytesBySite), client.describeSeal(found.Inode.Seal)}
		}
		return err
	})
	return result, err
}

// useSubtree calls use with the subtree at path. Each of its inodes must grant access to the user.
func (client *Client) useSubtree(ctx context.Context, operation, path string, access permission.Access, report func(Progress), use func(volume.Subtree) error) error {
	return client.usePermitted(ctx, operation, path, 0, func(id uint64) error {
		return use(volume.Subtree{Root: id, Permit: permission.NewSubtreeCheck(client.caller, access), Report: convertReport(report)})
	})
}

// convertReport returns nil if report is.
func convertReport(report func(Progress)) func(volume.Progress) {
	if report == nil {
		return nil
	}
	return func(progress volume.Progress) { report(Progress(progress)) }
}

// LocateTree returns the distribution of path and everything below it. It does not count as use.
func (client *Client) LocateTree(ctx context.Context, path string) (result Distribution, err error) {
	err = client.useSubtree(ctx, "locate", path, 0, nil, func(subtree volume.Subtree) error {
		found, err := client.volume.LocateTree(ctx, subtree)
		result = Distribution{client.getConfig().NameSites(found.FragmentsBySite), client.getConfig().NameSites(found.BytesBySite)}
		return err
	})
	return result, err
}

// Move hands path and everything below it to site, and returns once that site owns them. Automatic
// placement may move them again. The user must own each file and directory, or be able to write it.
//
// report may be nil. Like that of Hold and Prefetch, it is called serially and must not block.
func (client *Client) Move(ctx context.Context, path, site string, report func(Progress)) error {
	return client.useSubtree(ctx, "move", path, permission.Write, report, func(subtree volume.Subtree) error {
		number, err := client.volume.GetConnection().GetConfig().FindSiteNumber(site)
		if err != nil {
			return err
		}
		return client.volume.MoveTree(ctx, subtree, number, true)
	})
}

// Hold is Move that also keeps the subtree, with the files created in it later, at site whatever the demand.
func (client *Client) Hold(ctx context.Context, path, site string, report func(Progress)) error {
	return client.useSubtree(ctx, "hold", path, permission.Write, report, func(subtree volume.Subtree) error {
		number, err := client.volume.GetConnection().GetConfig().FindSiteNumber(site)
		if err != nil {
			return err
		}
		return client.volume.HoldTree(ctx, client.caller, subtree, number)
	})
}

// ClearHold returns a subtree to automatic placement.
func (client *Client) ClearHold(ctx context.Context, path string) error {
	return client.useSubtree(ctx, "hold", path, permission.Write, nil, func(subtree volume.Subtree) error {
		return client.volume.HoldTree(ctx, client.caller, subtree, 0)
	})
}

// Prefetch copies a subtree into the caches of the client's site. Its ownership stays.
func (client *Client) Prefetch(ctx context.Context, path string, report func(Progress)) error {
	return client.useSubtree(ctx, "prefetch", path, permission.Read, report, func(subtree volume.Subtree) error {
		return client.volume.PrefetchTree(ctx, subtree)
	})
}
