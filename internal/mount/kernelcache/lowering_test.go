package kernelcache

import "testing"

func TestHasPassedZeroing(t *testing.T) {
	for stack, expected := range map[string]bool{
		"": false,
		"folio_wait_bit_common __filemap_get_folio_mpol truncate_inode_pages_range truncate_pagecache":       false,
		"folio_wait_bit_common folio_wait_writeback truncate_inode_partial_folio truncate_inode_pages_range": false,
		"folio_wait_bit_common truncate_inode_pages_range truncate_pagecache":                                true,
		"folio_wait_bit_common invalidate_inode_pages2_range invalidate_inode_pages2 fuse_change_attributes": true,
	} {
		if actual := hasPassedZeroing(stack); actual != expected {
			t.Errorf("hasPassedZeroing(%q) = %t, expected %t", stack, actual, expected)
		}
	}
}
