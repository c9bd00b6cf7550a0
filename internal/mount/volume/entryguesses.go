package volume

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// entryGuessCount bounds the guesses of all directories together.
const entryGuessCount = 256

var entryGuessSeed = maphash.MakeSeed()

// entryGuesses has recent entries of directories without a lease, such as a farm's output directory. The lease of a child proves its
// entry, so the rename of a new file and a walk to a subdirectory need no request to that directory's shard. A guess replaces any
// other with the same hash. It is safe for concurrent use.
type entryGuesses [entryGuessCount]atomic.Pointer[entryGuess]

type entryGuess struct {
	name  Name
	entry *pb.Entry
}

func (guesses *entryGuesses) getSlot(name Name) *atomic.Pointer[entryGuess] {
	return &guesses[maphash.Comparable(entryGuessSeed, name)%entryGuessCount]
}

func (guesses *entryGuesses) recordEntry(name Name, child uint64) {
	guesses.getSlot(name).Store(&entryGuess{name, &pb.Entry{Name: []byte(name.Name), Child: child}})
}

// findProvenEntry returns the entry of name if its directory has no lease and that of a guessed child proves it, or nil.
func (volume *Volume) findProvenEntry(name Name) *pb.Entry {
	if guess := volume.entryGuesses.getSlot(name).Load(); guess != nil && guess.name == name && volume.session.ProvesEntry(name.Directory, guess.entry) {
		return guess.entry
	}
	return volume.findListedEntry(name)
}
