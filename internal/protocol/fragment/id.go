// Package fragment defines fragment IDs, the limits of the file system, and the pure functions on
// fragments that mounts and shards share.
package fragment

import (
	"fmt"
	"regexp"
)

// An ID is a uint64 that never changes and is never reused. From the lowest bit, it holds whether
// the fragment is a directory, its shard, its home site and a sequence number of that home shard.
const (
	shardShift    = 1
	shardBits     = 10
	siteShift     = shardShift + shardBits
	siteBits      = 5
	sequenceShift = siteShift + siteBits

	// MaxShardCount limits shard numbers, which start at 0.
	MaxShardCount = 1 << shardBits
	// MaxSite is the highest site number. Site numbers start at 1.
	MaxSite = 1<<siteBits - 1

	// RootID is the root directory. Its home is shard 0 of site 1.
	RootID uint64 = 1<<siteShift | 1
)

// NewID returns the ID with the given parts. sequence starts at 1.
func NewID(homeSite, shard uint32, sequence uint64, isDirectory bool) uint64 {
	id := sequence<<sequenceShift | uint64(homeSite)<<siteShift | uint64(shard)<<shardShift
	if isDirectory {
		id |= 1
	}
	return id
}

// GetPinKey returns what lease tables call the path pin of directory. No sequence number reaches its bit.
func GetPinKey(directory uint64) uint64 { return directory | 1<<63 }

// IsDirectory reports whether id names a directory.
func IsDirectory(id uint64) bool { return id&1 != 0 }

// GetShard returns the number of the shard that stores id at any site.
func GetShard(id uint64) uint32 { return uint32(id>>shardShift) & (MaxShardCount - 1) }

// GetHome returns the site where id was created.
func GetHome(id uint64) uint32 { return uint32(id>>siteShift) & MaxSite }

// GetSequence returns the sequence number of id in its home shard.
func GetSequence(id uint64) uint64 { return id >> sequenceShift }

// Format returns id for logs, as kind:home.shard.sequence.
func Format(id uint64) string {
	kind := "file"
	if IsDirectory(id) {
		kind = "directory"
	}
	if IsSealed(id) {
		return fmt.Sprintf("sealed-%s:%d.%d.%d.%d", kind, GetHome(id), GetShard(id), id>>treeShift&MaxSealedTreeNumber, GetSealedIndex(id))
	}
	return fmt.Sprintf("%s:%d.%d.%d", kind, GetHome(id), GetShard(id), GetSequence(id))
}

var formattedID = regexp.MustCompile(`\b(sealed-)?(file|directory):\d+(\.\d+){2,3}`)

// ReplaceFormatted applies replace to each result of Format in text.
func ReplaceFormatted(text string, replace func(formatted string) string) string {
	return formattedID.ReplaceAllStringFunc(text, replace)
}
