package block

import (
	"testing"

	"pgregory.net/rapid"
)

func TestSplitKeepsEachExtentInADescendantOfItsGroup(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id, shardCount := ID{Mount: rapid.Uint64().Draw(t, "mount"), Sequence: rapid.Uint64().Draw(t, "sequence")}, rapid.Uint32Range(1, 1024).Draw(t, "shardCount")
		if number := id.GetGroupNumber(shardCount, shardCount); number != id.GetShard(shardCount) {
			t.Fatalf("the unsplit group has the number %d, expected that of shard %d", number, id.GetShard(shardCount))
		}
		parent := DecodeGroup(id.GetShard(shardCount), shardCount)
		for splitCount := range MaxSplitCount + 1 {
			number := id.GetGroupNumber(shardCount<<splitCount, shardCount)
			group := DecodeGroup(number, shardCount)
			if !IsGroupNumber(number, shardCount) || group.Count != shardCount<<splitCount || !group.Contains(id) || !group.Overlaps(parent) {
				t.Fatalf("after %d splits the number %d decodes to %v, expected a part of %v that contains %v", splitCount, number, group, parent, id)
			}
			parent = group
		}
	})
}
