package prefetch

import (
	"bytes"
	"cmp"
	"slices"
	"unicode"

	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// maxSequenceCount sequences are followed at a time, each up to maxSequenceLead members ahead.
	maxSequenceCount = 8
	maxSequenceLead  = 512
)

// sequence is the files of a directory whose names differ only in digits, or those without digits, in order.
type sequence struct {
	members []*file
	// index is that of the latest open, and step its distance from the previous one. runLength counts the
	// opens that have followed each other in equal steps.
	index, step, runLength int
}

// getPattern returns name without its digits, or "" if it has none.
func getPattern(name []byte) string {
	if !bytes.ContainsFunc(name, unicode.IsDigit) {
		return ""
	}
	return "/" + string(bytes.Join(bytes.FieldsFunc(name, unicode.IsDigit), []byte{0}))
}

func compareMembers(pattern string) func(a, b *file) int {
	return func(a, b *file) int {
		if pattern == "" {
			return bytes.Compare(a.name, b.name)
		}
		return cmp.Or(cmp.Compare(len(a.name), len(b.name)), bytes.Compare(a.name, b.name))
	}
}

func (dir *directory) buildSequences() {
	dir.sequences = map[string]*sequence{}
	for _, member := range dir.files {
		pattern := getPattern(member.name)
		if dir.sequences[pattern] == nil {
			dir.sequences[pattern] = new(sequence)
		}
		dir.sequences[pattern].members = append(dir.sequences[pattern].members, member)
	}
	for pattern, built := range dir.sequences {
		slices.SortFunc(built.members, compareMembers(pattern))
	}
}

// observeSequence records the open of a file whose directory is listed.
func (plan *planner) observeSequence(opened *file) {
	dir, pattern := opened.parent, getPattern(opened.name)
	if dir.lastOpened = nil; dir.sequences == nil {
		dir.buildSequences()
	}
	current := dir.sequences[pattern]
	if current == nil || len(current.members) == 1 {
		return
	}
	index, found := slices.BinarySearchFunc(current.members, opened, compareMembers(pattern))
	if !found {
		return
	}
	if step := index - current.index; current.runLength > 0 && (step == current.step || step == 1) {
		if current.runLength++; current.runLength == 2 {
			plan.continuedRunCount++
		}
		current.step = step
	} else {
		plan.startedRunCount++
		current.step, current.runLength = step, 1
	}
	current.index = index
	if pattern != "" || current.runLength > 1 {
		plan.sequences = append(slices.DeleteFunc(plan.sequences, func(other *sequence) bool { return other == current }), current)
		plan.sequences = plan.sequences[max(len(plan.sequences)-maxSequenceCount, 0):]
	}
}

// planSequences requests the next members of each run. A run is expected to go on for as long as it has
// lasted, and a single open to start one as often as the earlier ones did.
func (plan *planner) planSequences() {
	for _, current := range slices.Backward(plan.sequences) {
		step, expectedLength := current.step, float64(current.runLength)
		if current.runLength == 1 {
			step, expectedLength = 1, float64(plan.continuedRunCount+1)/float64(plan.startedRunCount)
		}
		for distance := 1; distance <= maxSequenceLead; distance++ {
			index := current.index + distance*step
			if index < 0 || index >= len(current.members) || !plan.requestMember(current.members[index], expectedLength/(expectedLength+float64(distance))) {
				break
			}
		}
	}
}

// requestMember reports whether nothing remains to be requested of member now.
func (plan *planner) requestMember(member *file, probability float64) bool {
	// A member that has become likely may be waiting behind other machines' transfers. The site joins a second request to the first, and raises its class.
	if member.unlikelyCount > 0 && !member.isPromoted && getClass(probability) == pb.Class_CLASS_PREFETCH {
		member.fetchedEnd, member.isPromoted = 0, true
	}
	for cost := plan.getFileCost(member); cost > 0; cost = plan.getFileCost(member) {
		budget := plan.selectAccount(member.site, member.parent.isAbsent)
		if budget == nil || budget.getScore(probability, cost) == 0 || !plan.requestFile(member, probability, fragment.MaxInlineLength, false) {
			return false
		}
	}
	return true
}
