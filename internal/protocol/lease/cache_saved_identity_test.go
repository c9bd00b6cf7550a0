package lease

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestSavedDataOfAnotherFileWithTheSameInodeNumberDiffers(t *testing.T) {
	inode := &pb.Inode{Id: 7, DataVersion: 1, Size: 1, MtimeNs: 5, CtimeNs: 100}
	saved, reused := ExtractData(&pb.Grant{Inode: inode, Serial: 1, InlineContent: []byte("a")}), inode.CloneVT()
	reused.CtimeNs++
	if !hasSameData(saved.Inode, inode) || hasSameData(saved.Inode, reused) {
		t.Errorf("the saved inode {%v} must match only the inode with its change time", saved.Inode)
	}
}
