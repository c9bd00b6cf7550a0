package lease

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestRestoredContentNeedsALeaseOnItsVersion(t *testing.T) {
	const file = 2
	for name, test := range map[string]struct {
		current *pb.Inode
		isKept  bool
	}{
		"changed mode":        {&pb.Inode{Id: file, Version: 9, DataVersion: 5, MtimeNs: 7}, true},
		"changed content":     {&pb.Inode{Id: file, Version: 9, DataVersion: 6, MtimeNs: 7}, false},
		"owner from a backup": {&pb.Inode{Id: file, Version: 5, DataVersion: 5, MtimeNs: 8}, false},
	} {
		cache := NewCache(1 << 20)
		cache.RestoreData(ExtractData(&pb.Grant{Inode: &pb.Inode{Id: file, Version: 8, DataVersion: 5, MtimeNs: 7}, Serial: 1, InlineContent: []byte("saved")}))
		if _, _, expiry := cache.GetInode(file, 1); expiry != 0 || cache.GetKnownDataVersion(file) != 5 {
			t.Fatalf("%s: expiry %d and known data version %d, expected 0 and 5", name, expiry, cache.GetKnownDataVersion(file))
		}
		reply := makeReply(NewTable(1, 2), test.current, 1)
		reply.Grants[0].HasAllEntries = false
		cache.CheckRestoredData(test.current)
		cache.Accept(ownerSite, reply)
		_, _, expiry := cache.GetInode(file, 1)
		if _, isKept := cache.GetContent(file, test.current.DataVersion); expiry == 0 || isKept != test.isKept {
			t.Errorf("%s: expiry %d and content %t, expected a lease and %t", name, expiry, isKept, test.isKept)
		}
	}
}
