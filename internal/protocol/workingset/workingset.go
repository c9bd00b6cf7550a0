// Package workingset is the list of what a group of processes used, in the order of first use. It records,
// merges and encodes such lists. A set is only a hint: a wrong one costs bytes, never an answer.
//
// journal/working-sets.md explains the design.
package workingset

import (
	"errors"
	"fmt"
	"slices"

	"github.com/minio/minlz"

	"github.com/guhl-pictures/roamfs/internal/protocol/block"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
)

const (
	// MaxAccessCount bounds a set. The accesses that come first are kept.
	MaxAccessCount = 1 << 18
	// A new access survives one recording without it, and a recurring one two.
	initialWeight = 2
	maxWeight     = 3
	// The files whose pages come within the first locatedBytes of a set are stored with their slices.
	// A replay requests those pages without waiting for the inodes, which arrive before it needs later ones.
	locatedBytes = 32 << 20
	// MaxSliceCount bounds Member.Slices.
	MaxSliceCount = 16
)

// Member is a directory or a file. A file is identified by its name, because saves replace it by rename.
type Member struct {
	// ID is that of the latest recording.
	ID     uint64
	Parent uint64
	Name   string
	// InlineLength is that of a file whose content was used.
	InlineLength uint32
	// Slices is empty, or those of the latest recording. They must not be modified.
	Slices []*pb.Slice
	// MissingNames are those that were looked up in a directory, and did not exist. They are immutable.
	MissingNames []NameBlock
}

// HasSlices reports whether the member was recorded with fileSlices.
func (member *Member) HasSlices(fileSlices []*pb.Slice) bool {
	return slices.EqualFunc(member.Slices, fileSlices, func(a, b *pb.Slice) bool {
		return a.FileOffset == b.FileOffset && a.ExtentOffset == b.ExtentOffset && a.Length == b.Length && block.IsSameCopy(a.Extent, b.Extent)
	})
}

type memberKey struct {
	directory uint64
	name      string
}

func (member *Member) getKey() memberKey {
	if fragment.IsDirectory(member.ID) {
		return memberKey{directory: member.ID}
	}
	return memberKey{member.Parent, member.Name}
}

// Access is the use of Member or, with Pages, of a part of its content.
type Access struct {
	Member    *Member
	UnitIndex uint64
	Pages     Pages
	weight    uint32
}

// IsMember reports whether the access is that to the member itself.
func (access Access) IsMember() bool { return access.Pages.IsEmpty() }

type accessKey struct {
	member *Member
	// unit is 0 for the member itself, and otherwise the unit's index plus 1.
	unit uint64
}

func (access Access) getKey() accessKey {
	if access.IsMember() {
		return accessKey{member: access.Member}
	}
	return accessKey{access.Member, access.UnitIndex + 1}
}

// Set is a working set. The zero value is empty.
type Set struct {
	Accesses []Access
	members  map[memberKey]*Member
	indices  map[accessKey]int
}

// AddMember returns the set's member for template, and records its use if it is new.
func (set *Set) AddMember(template Member) *Member { return set.addMember(template, initialWeight) }

func (set *Set) addMember(template Member, weight uint32) *Member {
	if set.members == nil {
		set.members, set.indices = map[memberKey]*Member{}, map[accessKey]int{}
	}
	member := set.members[template.getKey()]
	if member == nil {
		member = &template
		set.members[template.getKey()] = member
		set.addAccess(Access{Member: member, weight: weight})
	}
	member.InlineLength = max(member.InlineLength, template.InlineLength)
	if len(member.MissingNames) == 0 {
		member.MissingNames = template.MissingNames
	}
	return member
}

// AddPages records a read of a unit of member, which is a result of AddMember.
func (set *Set) AddPages(member *Member, unitIndex uint64, pages Pages) {
	set.addAccess(Access{member, unitIndex, pages, initialWeight})
}

func (set *Set) addAccess(access Access) {
	if index, isKnown := set.indices[access.getKey()]; isKnown {
		set.Accesses[index].Pages = set.Accesses[index].Pages.add(access.Pages)
		return
	}
	set.indices[access.getKey()] = len(set.Accesses)
	set.Accesses = append(set.Accesses, access)
}

// copyAccess adds an access of another set, with weight.
func (set *Set) copyAccess(access Access, weight uint32) {
	if member := set.addMember(*access.Member, weight); !access.IsMember() {
		set.addAccess(Access{member, access.UnitIndex, access.Pages, weight})
	}
}

// FindAccess returns the index of the access to a unit of member or, without pages, to member itself.
func (set *Set) FindAccess(member *Member, unitIndex uint64, pages Pages) (index int, found bool) {
	index, found = set.indices[Access{Member: member, UnitIndex: unitIndex, Pages: pages}.getKey()]
	return index, found
}

// findSameAccess returns the access of set that corresponds to one of another set, or the zero Access.
func (set *Set) findSameAccess(access Access) Access {
	if index, found := set.FindAccess(set.members[access.Member.getKey()], access.UnitIndex, access.Pages); found {
		return set.Accesses[index]
	}
	return Access{}
}

// CountMissing returns the number of the accesses of another set that set does not cover, or for which it has outdated slices.
// Each block of missing names counts as one.
func (set *Set) CountMissing(accesses []Access) (count int) {
	for _, access := range accesses {
		known := set.findSameAccess(access)
		if known.Member == nil || !known.Pages.Contains(access.Pages) || len(known.Member.Slices) > 0 && len(access.Member.Slices) > 0 && !known.Member.HasSlices(access.Member.Slices) {
			count++
		} else if access.IsMember() {
			count += max(len(access.Member.MissingNames)-len(known.Member.MissingNames), 0)
		}
	}
	return count
}

// Merge returns a set of recorded, followed by the accesses of previous that have not aged out.
func Merge(previous *Set, recorded []Access) *Set {
	merged := new(Set)
	for _, access := range recorded {
		known := previous.findSameAccess(access)
		access.Pages = access.Pages.add(known.Pages)
		merged.copyAccess(access, min(max(known.weight+1, initialWeight), maxWeight))
	}
	for _, access := range previous.Accesses {
		if access.weight > 1 {
			merged.copyAccess(access, access.weight-1)
		}
	}
	return merged
}

// Encode returns at most fragment.MaxWorkingSetLength bytes with the set, or with as much of its start as fits.
func (set *Set) Encode() []byte {
	for count := min(len(set.Accesses), MaxAccessCount); ; count = count * 3 / 4 {
		message, indices := new(pb.WorkingSet), map[*Member]uint32{}
		var pageBytes int64
		for _, access := range set.Accesses[:count] {
			if member := access.Member; access.IsMember() {
				indices[member] = uint32(len(message.Members))
				message.Members = append(message.Members, &pb.WorkingSetMember{
					Id: member.ID, Parent: member.Parent, Name: []byte(member.Name), InlineLength: member.InlineLength,
					MissingNames: encodeNameBlocks(member.MissingNames),
				})
			}
			encoded := &pb.WorkingSetAccess{MemberIndex: indices[access.Member], UnitIndex: access.UnitIndex, Weight: access.weight}
			if !access.IsMember() {
				access.Pages.encode(encoded)
			}
			if !access.IsMember() && pageBytes < locatedBytes {
				message.Members[encoded.MemberIndex].Slices = access.Member.Slices
			}
			message.Accesses, pageBytes = append(message.Accesses, encoded), pageBytes+access.Pages.GetByteCount()
		}
		plain, _ := message.MarshalVT() // It fails only for a buffer of the caller.
		// minlz refuses a block above 8 MiB, which also bounds what Decode allocates.
		if encoded, err := minlz.Encode(nil, plain, minlz.LevelBalanced); err == nil && len(encoded) <= fragment.MaxWorkingSetLength {
			return encoded
		}
	}
}

// Decode returns the set that Encode has encoded.
func Decode(encoded []byte) (*Set, error) {
	if isMinLZ, _, err := minlz.IsMinLZ(encoded); !isMinLZ {
		return nil, errors.Join(errors.New("the working set is no MinLZ block"), err)
	}
	plain, err := minlz.Decode(nil, encoded)
	message := new(pb.WorkingSet)
	if err == nil {
		err = schema.Decode(message, plain)
	}
	if err != nil {
		return nil, fmt.Errorf("decode working set: %w", err)
	}
	set := new(Set)
	for _, access := range message.Accesses[:min(len(message.Accesses), MaxAccessCount)] {
		if int(access.MemberIndex) >= len(message.Members) || access.UnitIndex >= fragment.MaxFileSize/unitLength {
			return nil, fmt.Errorf("the working set has an access to unit %d of member %d, but %d members", access.UnitIndex, access.MemberIndex, len(message.Members))
		}
		stored := message.Members[access.MemberIndex]
		member := &Member{stored.Id, stored.Parent, string(stored.Name), min(stored.InlineLength, fragment.MaxInlineLength), stored.Slices, decodeNameBlocks(stored.MissingNames)}
		if len(member.Slices) > MaxSliceCount || slices.ContainsFunc(member.Slices, func(slice *pb.Slice) bool { return slice.Extent == nil }) {
			return nil, fmt.Errorf("member %d of the working set has a slice without an extent, or more than %d slices", access.MemberIndex, MaxSliceCount)
		}
		set.copyAccess(Access{Member: member, UnitIndex: access.UnitIndex, Pages: decodePages(access)}, min(access.Weight, maxWeight))
	}
	return set, nil
}
