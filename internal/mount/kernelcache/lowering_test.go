package kernelcache

import "testing"

func TestParseLookupStep(t *testing.T) {
	for stack, expected := range map[string]lookupStep{
		"": stepUnknown,
		"folio_wait_bit_common folio_wait_writeback truncate_inode_partial_folio truncate_inode_pages_range": stepUnknown,
		"folio_wait_bit_common __filemap_get_folio_mpol truncate_inode_pages_range truncate_pagecache":       stepLocksLastPage,
		"folio_wait_bit_common truncate_inode_pages_range truncate_pagecache":                                stepAfterZeroing,
		"folio_wait_bit_common invalidate_inode_pages2_range fuse_iget":                                      stepAfterZeroing,
	} {
		if actual := parseLookupStep(stack); actual != expected {
			t.Errorf("parseLookupStep(%q) = %d, expected %d", stack, actual, expected)
		}
	}
}
