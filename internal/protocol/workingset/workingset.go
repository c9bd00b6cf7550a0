// Package workingset is the list of what a group of processes used, in the order of first use. It records,
// merges and encodes such lists. A set is only a hint: a wrong one costs bytes, never an answer.
//
// journal/working-sets.md explains the design.
package workingset

import (
	"errors"
	"fmt"
	"iter"

	"github.com/minio/minlz"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/rpc/schema"
)

const (
	// BlockLength is the precision of a recorded range. One Access covers blocks within a unit.
	BlockLength   = 64 << 10
	blocksPerUnit = 16
	unitLength    = blocksPerUnit * BlockLength
	// MaxAccessCount bounds a set. The accesses that come first are kept.
	MaxAccessCount = 1 << 18
	// A new access survives one recording without it, and a recurring one two.
	initialWeight = 2
	maxWeight     = 3
)

// Member is a directory or a file. A file is identified by its name, because saves replace it by rename.
type Member struct {
	// ID is that of the latest recording.
	ID     uint64
	Parent uint64
	Name   string
	// InlineLength is that of a file whose content was used.
	InlineLength uint32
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

// Access is the use of Member or, if Blocks is not 0, of blocks of its content.
type Access struct {
	Member    *Member
	UnitIndex uint64
	// Blocks has one bit per block of the unit.
	Blocks uint16
	weight uint32
}

type accessKey struct {
	member *Member
	// unit is 0 for the member itself, and otherwise the unit's index plus 1.
	unit uint64
}

func (access Access) getKey() accessKey {
	if access.Blocks == 0 {
		return accessKey{member: access.Member}
	}
	return accessKey{access.Member, access.UnitIndex + 1}
}

// IterateRanges yields the start and end offsets of the consecutive blocks of the access.
func (access Access) IterateRanges() iter.Seq2[uint64, uint64] {
	return func(yield func(start, end uint64) bool) {
		for index := uint64(0); index < blocksPerUnit; index++ {
			first := index
			for index < blocksPerUnit && access.Blocks&(1<<index) != 0 {
				index++
			}
			if base := access.UnitIndex * unitLength; index > first && !yield(base+first*BlockLength, base+index*BlockLength) {
				return
			}
		}
	}
}

// IterateUnits yields the index and the blocks of each unit that the length bytes at offset touch.
func IterateUnits(offset uint64, length int) iter.Seq2[uint64, uint16] {
	return func(yield func(unitIndex uint64, blocks uint16) bool) {
		for first, end := offset/BlockLength, (offset+uint64(length)+BlockLength-1)/BlockLength; first < end && length > 0; {
			count := min(end-first, blocksPerUnit-first%blocksPerUnit)
			if !yield(first/blocksPerUnit, uint16((1<<count-1)<<(first%blocksPerUnit))) {
				return
			}
			first += count
		}
	}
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
	return member
}

// AddBlocks records a read of a unit of member, which is a result of AddMember.
func (set *Set) AddBlocks(member *Member, unitIndex uint64, blocks uint16) {
	set.addAccess(Access{member, unitIndex, blocks, initialWeight})
}

func (set *Set) addAccess(access Access) {
	if index, isKnown := set.indices[access.getKey()]; isKnown {
		set.Accesses[index].Blocks |= access.Blocks
		return
	}
	set.indices[access.getKey()] = len(set.Accesses)
	set.Accesses = append(set.Accesses, access)
}

// copyAccess adds an access of another set, with weight.
func (set *Set) copyAccess(access Access, weight uint32) {
	if member := set.addMember(*access.Member, weight); access.Blocks != 0 {
		set.addAccess(Access{member, access.UnitIndex, access.Blocks, weight})
	}
}

// FindAccess returns the index of the access to a unit of member or, without blocks, to member itself.
func (set *Set) FindAccess(member *Member, unitIndex uint64, blocks uint16) (index int, found bool) {
	index, found = set.indices[Access{Member: member, UnitIndex: unitIndex, Blocks: blocks}.getKey()]
	return index, found
}

// findSameAccess returns the access of set that corresponds to one of another set, or the zero Access.
func (set *Set) findSameAccess(access Access) Access {
	if index, found := set.FindAccess(set.members[access.Member.getKey()], access.UnitIndex, access.Blocks); found {
		return set.Accesses[index]
	}
	return Access{}
}

// CountMissing returns the number of the accesses of another set that set does not cover.
func (set *Set) CountMissing(accesses []Access) (count int) {
	for _, access := range accesses {
		if known := set.findSameAccess(access); known.Member == nil || access.Blocks&^known.Blocks != 0 {
			count++
		}
	}
	return count
}

// Merge returns a set of recorded, followed by the accesses of previous that have not aged out.
func Merge(previous *Set, recorded []Access) *Set {
	merged := new(Set)
	for _, access := range recorded {
		known := previous.findSameAccess(access)
		access.Blocks |= known.Blocks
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
		for _, access := range set.Accesses[:count] {
			if member := access.Member; access.Blocks == 0 {
				indices[member] = uint32(len(message.Members))
				message.Members = append(message.Members, &pb.WorkingSetMember{
					Id: member.ID, Parent: member.Parent, Name: []byte(member.Name), InlineLength: member.InlineLength,
				})
			}
			message.Accesses = append(message.Accesses, &pb.WorkingSetAccess{
				MemberIndex: indices[access.Member], UnitIndex: access.UnitIndex, Blocks: uint32(access.Blocks), Weight: access.weight,
			})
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
		member := &Member{stored.Id, stored.Parent, string(stored.Name), min(stored.InlineLength, fragment.MaxInlineLength)}
		set.copyAccess(Access{Member: member, UnitIndex: access.UnitIndex, Blocks: uint16(access.Blocks)}, min(access.Weight, maxWeight))
	}
	return set, nil
}
