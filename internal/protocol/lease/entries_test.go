package lease

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/protocol/listing"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

func TestEntrySetFollowsPatches(t *testing.T) {
	for _, length := range []int{50, maxIndexedListing + 1} {
		random, expected := rand.New(rand.NewPCG(1, uint64(length))), map[string]*pb.Entry{}
		makeEntry := func(index int, child uint64) *pb.Entry {
			return &pb.Entry{Name: fmt.Appendf(nil, "%05d", index), Child: child}
		}
		for index := range length {
			entry := makeEntry(2*index, 1)
			expected[string(entry.Name)] = entry
		}
		var set entrySet
		set.mergeEntries(&pb.Grant{Entries: listing.SortEntries(expected), HasAllEntries: true})
		for step := range 2000 {
			change := makeEntry(random.IntN(100), random.Uint64N(3))
			if expected[string(change.Name)] = change; change.Child == 0 {
				delete(expected, string(change.Name))
			}
			set.mergeEntries(&pb.Grant{Entries: []*pb.Entry{change}})
			name := string(makeEntry(random.IntN(100), 0).Name)
			if found, _ := set.findEntry(name); found.GetChild() != expected[name].GetChild() {
				t.Fatalf("length %d, step %d: the entry of %s is %v, expected %v", length, step, name, found, expected[name])
			}
			if step%100 != 0 {
				continue
			}
			if !slices.EqualFunc(set.getListing(), listing.SortEntries(expected), func(a, b *pb.Entry) bool { return a.Child == b.Child && string(a.Name) == string(b.Name) }) {
				t.Fatalf("length %d, step %d: the listing differs from the expected one", length, step)
			}
			if expectedBytes := len(expected) * getEntryBytes(change); set.entryBytes != expectedBytes {
				t.Fatalf("length %d, step %d: entryBytes is %d, expected %d", length, step, set.entryBytes, expectedBytes)
			}
		}
	}
}
