package kernelcache

import (
	"log/slog"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// aclKernel is a kernel that has one inode. afterNotification, unless it is nil, runs once before the next notification returns.
type aclKernel struct {
	Notifier
	hasACL            bool
	afterNotification func()
}

func (kernel *aclKernel) InvalidateAttributes(uint64) error {
	kernel.hasACL = false
	if callback := kernel.afterNotification; callback != nil {
		kernel.afterNotification = nil
		callback()
	}
	return nil
}

func TestRecallDropsAnACLThatWasSentDuringConcurrentInvalidations(t *testing.T) {
	kernel := &aclKernel{}
	cache := New(kernel, slog.Default())
	sendACL := func() {
		cache.BeginACLReply(fuse.FUSE_ROOT_ID)
		cache.RecordACL(fuse.FUSE_ROOT_ID, "former")
		kernel.hasACL = true
	}
	sendACL()
	kernel.afterNotification = func() {
		cache.InvalidateACLs(fuse.FUSE_ROOT_ID)
		sendACL()
	}
	cache.InvalidateACLs(fuse.FUSE_ROOT_ID)
	if cache.InvalidateFragments([]uint64{cache.GetRoot()}); kernel.hasACL {
		t.Error("the kernel has the ACL after the recall, expected a notification")
	}
}
