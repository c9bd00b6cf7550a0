package client

import (
	"context"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// ProtectOptions is the policy of Protect.
type ProtectOptions struct {
	// Into is an existing directory, which gets the snapshots.
	Into string
	// Every is the time between two snapshots, at least 10 s. Keep is the age at which one is removed.
	Every, Keep time.Duration
	// CopyAt names the sites that keep a durable copy of each snapshot.
	CopyAt []string
}

// Protect has the cluster take, copy and expire snapshots of the directory path, with the rights of the client's user. It replaces
// the previous policy. The user must be root, have set that policy or, if there is none, own the directory.
func (client *Client) Protect(ctx context.Context, path string, options ProtectOptions) error {
	return client.useTreeName(ctx, "protect", path, followLast, func(source location) error {
		target, err := client.resolvePath(ctx, options.Into, followLast)
		if err != nil {
			return err
		}
		if target.inode.ID == 0 {
			return syscall.ENOENT
		}
		request := &volume.ProtectRequest{SnapshotDirectory: target.inode, Interval: options.Every, Retention: options.Keep, CopySites: options.CopyAt}
		return client.volume.Protect(ctx, client.caller, source.inode.ID, request)
	})
}

// Unprotect removes the policy of Protect, and keeps its snapshots.
func (client *Client) Unprotect(ctx context.Context, path string) error {
	return client.useTreeName(ctx, "unprotect", path, followLast, func(source location) error { return client.volume.Protect(ctx, client.caller, source.inode.ID, nil) })
}
