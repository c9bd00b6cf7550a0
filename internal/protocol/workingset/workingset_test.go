package workingset

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func recordFiles(names ...string) *Set {
	set := new(Set)
	for index, name := range names {
		set.AddPages(set.AddMember(Member{ID: fragment.NewID(1, 0, uint64(index+1), false), Parent: fragment.RootID, Name: name}), 3, Pages{{0, 1}, {2, 3}})
	}
	return set
}

func listNames(set *Set) (names []string) {
	for _, access := range set.Accesses {
		if access.IsMember() {
			names = append(names, access.Member.Name)
		}
	}
	return names
}

func TestRecordedRangesSurviveEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		set, isRead := new(Set), map[uint64]bool{}
		member := set.AddMember(Member{ID: 2, Parent: fragment.RootID, Name: "file"})
		for range rapid.IntRange(1, 10).Draw(t, "readCount") {
			offset, length := rapid.Uint64Range(0, 8*unitLength).Draw(t, "offset"), rapid.IntRange(0, 3*unitLength).Draw(t, "length")
			for unitIndex, pages := range IterateUnits(offset, length) {
				set.AddPages(member, unitIndex, pages)
			}
			for page := offset / PageLength; length > 0 && page*PageLength < offset+uint64(length); page++ {
				isRead[page] = true
			}
		}
		decoded, err := Decode(set.Encode())
		if err != nil {
			t.Fatal(err)
		}
		for _, access := range decoded.Accesses {
			for start, end := range access.IterateRanges() {
				for ; start < end; start += PageLength {
					if !isRead[start/PageLength] {
						t.Fatalf("the set has the page at %d twice, or without a read", start)
					}
					delete(isRead, start/PageLength)
				}
			}
		}
		if len(isRead) > 0 {
			t.Fatalf("the set lacks the pages %v", isRead)
		}
	})
}

func TestMergedSetsKeepRecentFilesAndAge(t *testing.T) {
	set := new(Set)
	for _, step := range []struct{ recorded, expected []string }{
		{[]string{"a", "b", "c"}, []string{"a", "b", "c"}},
		{[]string{"d", "a"}, []string{"d", "a", "b", "c"}},
		{[]string{"e"}, []string{"e", "d", "a"}},
		{[]string{"e"}, []string{"e", "a"}},
		{[]string{"e"}, []string{"e"}},
	} {
		recorded := recordFiles(step.recorded...)
		var err error
		if set, err = Decode(Merge(set, recorded.Accesses).Encode()); err != nil || !slices.Equal(listNames(set), step.expected) {
			t.Fatalf("after %q the set has %q and the error %v, expected %q", step.recorded, listNames(set), err, step.expected)
		}
		if count := set.CountMissing(recorded.Accesses); count != 0 {
			t.Errorf("the set lacks %d accesses of %q", count, step.recorded)
		}
	}
}

func TestLargeSetIsCutToItsLimit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var names []string
	for range 120_000 {
		names = append(names, fmt.Sprintf("%x%x", random.Uint64(), random.Uint64()))
	}
	encoded := recordFiles(names...).Encode()
	decoded, err := Decode(encoded)
	if kept := listNames(decoded); err != nil || len(encoded) > fragment.MaxWorkingSetLength || len(kept) < 20_000 || !slices.Equal(kept, names[:len(kept)]) {
		t.Errorf("got %d bytes with %d files and the error %v, expected the start of the set", len(encoded), len(kept), err)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(recordFiles("a", "b").Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		set, err := Decode(encoded)
		if err != nil || len(set.Accesses) == 0 {
			return
		}
		if again, err := Decode(set.Encode()); err != nil || again.CountMissing(set.Accesses) != 0 {
			t.Errorf("a decoded set does not survive encoding: %v", err)
		}
	})
}
