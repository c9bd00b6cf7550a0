package kernelcache

import "testing"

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
	file.cache.BeginUnlink(file.id)
	if count := file.cache.KeepLinkCount(file.id, 1); count != 2 {
		t.Errorf("the lookup has the link count %d, expected 2", count)
	}
}
