package volume

import (
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// recentMoveDuration is how long a TreeMove includes a fragment that has arrived. Most handoffs are too short to be seen.
const recentMoveDuration = time.Minute

// TreeMove describes the handoffs of a subtree from one site to another.
type TreeMove struct {
	SourceSite, DestinationSite uint32
	// MovingCount fragments are being handed over, and MovedCount have arrived within recentMoveDuration.
	MovingCount, MovedCount int

	// directory is the deepest one that contains all of them.
	directory *treeName
}

// ListNames returns the path from the subtree's root to the deepest directory that contains all fragments of the move.
func (move *TreeMove) ListNames() [][]byte { return move.directory.listNames() }

// treeName is the position of a fragment in a subtree. That of the root is the zero value.
type treeName struct {
	parent *treeName
	name   []byte
	depth  int
}

// treeNames has the first position that a walk has found for each fragment.
type treeNames map[uint64]*treeName

func (names treeNames) addEntries(directory uint64, entries []*pb.Entry) {
	parent := names[directory]
	for _, entry := range entries {
		if names[entry.Child] == nil {
			names[entry.Child] = &treeName{parent, entry.Name, parent.depth + 1}
		}
	}
}

func (position *treeName) listNames() [][]byte {
	names := make([][]byte, position.depth)
	for ; position.parent != nil; position = position.parent {
		names[position.depth-1] = position.name
	}
	return names
}

func findCommonAncestor(first, second *treeName) *treeName {
	for first != second {
		if first.depth < second.depth {
			first, second = second, first
		}
		first = first.parent
	}
	return first
}

// addMove records the fragment of grant if it is moving, or has moved after since.
func (count *TreeCount) addMove(grant *pb.Grant, names treeNames, since time.Time) {
	source, destination := grant.OwnerSite, grant.DestinationSite
	if last := grant.Inode.LastMove; destination == 0 && last.GetTimeNs() > since.UnixNano() {
		source, destination = last.SourceSite, grant.OwnerSite
	}
	if destination == 0 {
		return
	}
	directory := names[grant.Inode.Id]
	if !fragment.IsDirectory(grant.Inode.Id) && directory.parent != nil {
		directory = directory.parent
	}
	index := slices.IndexFunc(count.Moves, func(move *TreeMove) bool { return move.SourceSite == source && move.DestinationSite == destination })
	if index < 0 {
		index, count.Moves = len(count.Moves), append(count.Moves, &TreeMove{SourceSite: source, DestinationSite: destination, directory: directory})
	}
	move := count.Moves[index]
	if move.directory = findCommonAncestor(move.directory, directory); grant.DestinationSite != 0 {
		move.MovingCount++
	} else {
		move.MovedCount++
	}
}
