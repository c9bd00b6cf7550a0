package fragment

import "github.com/zeebo/xxh3"

// A part of a directory is leased under a key that is no fragment ID and no result of GetPinKey:
// it has their highest bit, and lacks their lowest. Sealed directories have no parts.
const partBit = 1 << 63

// HasParts reports whether id is a directory whose path and missing names can be leased by themselves.
func HasParts(id uint64) bool { return IsDirectory(id) && id&(partBit|sealedBit) == 0 }

// GetPathKey returns what lease tables call the permissions and the parent link of directory.
func GetPathKey(directory uint64) uint64 { return directory&^1 | partBit }

// GetNameKey returns what lease tables call the absence of name in directory. Two names can have the same key.
func GetNameKey(directory uint64, name []byte) uint64 {
	return xxh3.HashSeed(name, directory)&^1 | partBit | sealedBit
}
