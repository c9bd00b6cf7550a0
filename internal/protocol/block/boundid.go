package block

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// saltMask selects the bits of a bound ID's sequence that its writer chooses. They keep equal extents of one file apart.
const saltMask = 1<<24 - 1

// ComputeBoundID returns the only ID under which a mount with root squash may store data for claim. Its other 104 bits are
// a hash of both, so such a mount cannot store other bytes, or another claim, under the ID of an existing extent.
func ComputeBoundID(claim *pb.ExtentClaim, data []byte) ID {
	salt, hash := claim.GetExtent().GetSequence()&saltMask, sha256.New()
	var header []byte
	for _, number := range []uint64{salt, claim.GetFile(), claim.GetFence()} {
		header = binary.BigEndian.AppendUint64(header, number)
	}
	hash.Write(header)
	hash.Write(data)
	digest := hash.Sum(nil)
	return ID{Mount: binary.BigEndian.Uint64(digest), Sequence: binary.BigEndian.Uint64(digest[8:])&^saltMask | salt}
}
