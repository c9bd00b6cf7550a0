package kernelcache

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/mount/volume"
)

// The kernel subtracts an unlink after its reply, and may store the result of a lookup of the size before that.
func TestLookupOfTheSizeDoesNotAnticipateAnUnlink(t *testing.T) {
	file := openLeasedFile(100)
	attributes, grant := file.buildAttributes(), file.cache.BeginGrant()
	expectCount := func(step string, expected uint32) {
		t.Helper()
		if count := file.cache.KeepLinkCount(file.id, 1); count != expected {
			t.Errorf("the lookup has the link count %d %s, expected %d", count, step, expected)
		}
	}
	expectCount("without an unlink", 1)
	attributes.LinkCount = 2
	grant.AddAttributes(file.id, &attributes)
	expectCount("during the unlink", 2)
	file.cache.RecordUnlink(file.id)
	expectCount("just after the unlink", 2)
	attributes.LinkCount = 1
	grant.AddAttributes(file.id, &attributes)
	file.cache.updateNode(file.id, func(node *node) {
		if node.sent.linkCount != 0 {
			t.Errorf("the kernel's lowest link count is recorded as %d, expected 0", node.sent.linkCount)
		}
	})
}

func TestLookupOfTheSizeDoesNotAnticipateAnUnlinkAfterAnOutdatedReply(t *testing.T) {
	file := openLeasedFile(100)
	file.cache.BeginUnlink(file.id, 0)
	if count := file.cache.KeepLinkCount(file.id, 1); count != 2 {
		t.Errorf("the lookup has the link count %d, expected 2", count)
	}
}

// invalidatedFile is a leasedFile that counts the invalidations of its attributes.
type invalidatedFile struct {
	*leasedFile
	invalidationCount int
}

func (file *invalidatedFile) InvalidateAttributes(uint64) error {
	file.invalidationCount++
	return nil
}

func TestKernelIgnoresALinkCountThatOvertakesAnUnlink(t *testing.T) {
	file := &invalidatedFile{leasedFile: openLeasedFile(100)}
	locked := &stalledFile{leasedFile: file.leasedFile, unlocked: make(chan struct{})}
	file.cache.kernel, file.cache.backend = file, locked
	checkReply := func(step string, linkCount uint32, expected int) {
		t.Helper()
		attributes, grant := file.buildAttributes(), file.cache.BeginGrant()
		attributes.LinkCount, file.invalidationCount, grant.showsLinkCount = linkCount, 0, true
		if grant.AddAttributes(file.id, &attributes); file.invalidationCount != expected {
			t.Errorf("%d invalidations precede the link count %d %s, expected %d", file.invalidationCount, linkCount, step, expected)
		}
	}
	checkReply("before the unlink", 2, 0)
	call := file.cache.BeginUnlink(file.id, 0)
	checkReply("during the unlink", 2, 0)
	checkReply("during the unlink", 1, 1)
	call.RecordReply()
	checkReply("while the unlink has the inode's lock", 1, 1)
	close(locked.unlocked)
	file.cache.waitWhile(file.id, leaseTimeout, func(*pageState) bool { return !call.hasEnded.Load() })
	checkReply("after the unlink", 1, 0)
	checkReply("after a link", 2, 0)
	file.cache.BeginUnlink(file.id, 0)
	file.cache.updateNode(file.id, func(node *node) { node.sent.permissions.mode |= 0o700 })
	checkReply("with a new mode", 1, 0)
	checkReply("with that mode again", 1, 0)
}

// The holder of the inode's lock waits for a READ, and that for the lookup. So nothing can prove the end of the unlink.
func TestLookupOfTheSizeIsStoredWhileTheEndOfAnUnlinkIsUnknown(t *testing.T) {
	for _, linkCount := range []uint32{0, 1} {
		file := &invalidatedFile{leasedFile: openLeasedFile(100)}
		locked := &stalledFile{leasedFile: file.leasedFile, unlocked: make(chan struct{})}
		t.Cleanup(func() { close(locked.unlocked) })
		file.cache.kernel, file.cache.backend = file, locked
		attributes, grant := file.buildAttributes(), file.cache.BeginGrant()
		attributes.LinkCount = 2
		grant.AddAttributes(file.id, &attributes)
		file.cache.BeginUnlink(file.id, 0).RecordReply()
		file.cache.RecordUnlink(file.id)
		file.cache.updateNode(file.id, func(node *node) { node.sent.unlinkedUntil = 0 })

		attributes.LinkCount, file.invalidationCount = linkCount, 0
		grant, err := file.cache.FetchAttributes(t.Context(), func() (volume.Attributes, error) { return attributes, nil }, SizeToKernel, Requester{})
		attributes.LinkCount = file.cache.KeepLinkCount(file.id, linkCount)
		grant.AddInode(1, &attributes)
		if err != nil || file.invalidationCount != 0 {
			t.Errorf("with the link count %d, %d invalidations precede the lookup's reply (error %v), expected 0", linkCount, file.invalidationCount, err)
		}
		if linkCount > 0 && attributes.LinkCount <= linkCount {
			t.Errorf("the lookup has the link count %d, expected more than %d", attributes.LinkCount, linkCount)
		}
	}
}

// The lookup that precedes the wait for the inode's lock would make the kernel ignore the reply.
func TestPermissionCheckWithANewModeIsStoredDuringAnUnlink(t *testing.T) {
	file := openLeasedFile(100)
	attributes, grant := file.buildAttributes(), file.cache.BeginGrant()
	attributes.LinkCount = 2
	grant.AddAttributes(file.id, &attributes)
	call := file.cache.BeginUnlink(file.id, 0)
	attributes.Mode |= 0o700
	for range 2 {
		grant, attributes.LinkCount = file.cache.BeginGrant(), 1
		grant.showsLinkCount, grant.readCallKind = true, func() CallKind { return CallPermissionCheck }
		if grant.AddAttributes(file.id, &attributes); grant.IsIgnored() || attributes.LinkCount != 2 {
			t.Errorf("IsIgnored is %t and the link count is %d, expected false and 2", grant.IsIgnored(), attributes.LinkCount)
		}
		file.cache.updateNode(file.id, func(node *node) { node.sent.permissionsSettleAt = 0 })
	}
	hasLockWait := true
	if call.lockWait.Do(func() { hasLockWait = false }); hasLockWait {
		t.Error("a wait for the inode's lock has begun, expected none")
	}
}
