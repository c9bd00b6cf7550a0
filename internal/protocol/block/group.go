package block

import (
	"iter"
	"math/bits"
)

// MaxSplitCount is how often the extent groups of a site can be split.
const MaxSplitCount = 12

// Group is an extent group, the unit of placement: the extents whose hash modulo Count is Index. A site starts with
// one group per shard. A split doubles Count, so each group becomes two and no extent changes its nodes.
type Group struct {
	Index, Count uint32
}

// DecodeGroup reverses Group.Encode. number must be valid for IsGroupNumber.
func DecodeGroup(number, shardCount uint32) Group {
	count := shardCount << (bits.Len32(number/shardCount+1) - 1)
	return Group{Index: number + shardCount - count, Count: count}
}

// IsGroupNumber reports whether number encodes a group that at most MaxSplitCount splits have made.
func IsGroupNumber(number, shardCount uint32) bool {
	return number < shardCount<<(MaxSplitCount+1)-shardCount
}

// Encode returns the number of group in messages and on disk. An unsplit group has the number of its shard, and each split uses the
// next unused numbers. A number therefore means the same extents to all processes, whichever site map they have.
func (group Group) Encode(shardCount uint32) uint32 { return group.Count - shardCount + group.Index }

// Contains reports whether id belongs to group.
func (group Group) Contains(id ID) bool { return id.GetShard(group.Count) == group.Index }

// Overlaps reports whether one of the groups contains the other.
func (group Group) Overlaps(other Group) bool {
	count := min(group.Count, other.Count)
	return group.Index%count == other.Index%count
}

// GetGroupNumber returns the number of the group that contains id, among groupCount groups.
func (id ID) GetGroupNumber(groupCount, shardCount uint32) uint32 {
	return Group{Index: id.GetShard(groupCount), Count: groupCount}.Encode(shardCount)
}

// ListGroupNumbers yields the numbers of groupCount groups.
func ListGroupNumbers(groupCount, shardCount uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index := range groupCount {
			if !yield(Group{Index: index, Count: groupCount}.Encode(shardCount)) {
				return
			}
		}
	}
}
