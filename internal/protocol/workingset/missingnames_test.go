package workingset

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

func recordMissingNames(names ...string) *Set {
	var blocks []NameBlock
	for _, name := range names {
		series, number := ParseName(name)
		blocks = AddName(blocks, series, number)
	}
	set := new(Set)
	set.AddMember(Member{ID: fragment.RootID, MissingNames: blocks})
	return set
}

func listStoredNames(t rapid.TB, set *Set) []string {
	decoded, err := Decode(set.Encode())
	if err != nil {
		t.Fatal(err)
	}
	return slices.Sorted(slices.Values(ListNames(decoded.Accesses[0].Member.MissingNames)))
}

func TestMissingNamesSurviveEncodingAndARecordingWithoutThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := rapid.StringMatching(`(a|v2\.)[0-9]{0,3}(\.tx)?`)
		names := rapid.SliceOfNDistinct(name, 1, MaxNameBlockCount, rapid.ID).Draw(t, "names")
		merged := Merge(recordMissingNames(names...), recordMissingNames().Accesses)
		if stored, expected := listStoredNames(t, merged), slices.Sorted(slices.Values(names)); !slices.Equal(stored, expected) {
			t.Fatalf("the set has the names %q, expected %q", stored, expected)
		}
	})
}

func TestStoredNamesCannotLeaveTheirDirectory(t *testing.T) {
	if stored := listStoredNames(t, recordMissingNames("..", ".", "", "/etc/1", "../1.tx", "1/..", "a\x00", "valid")); !slices.Equal(stored, []string{"valid"}) {
		t.Errorf("the set has the names %q, expected only \"valid\"", stored)
	}
}

func FuzzParseName(f *testing.F) {
	for _, name := range []string{"", "a", "7", "tile.1001.tx", "v01_0099", "99999999999999999999", "\xff1\xff"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		if series, number := ParseName(name); series.FormatName(number) != name {
			t.Errorf("%q is formatted as %q", name, series.FormatName(number))
		}
	})
}
