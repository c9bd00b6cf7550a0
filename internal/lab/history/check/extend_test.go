package check

import (
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

func TestExtensionAddsAHoleAndRemovesNothing(t *testing.T) {
	readAfterExtension := func(size, keptCount, holeCount int64) func(*builder) {
		return func(b *builder) {
			written := b.addWrite("a", writeFour, 0)
			b.addWrite("b", history.Operation{Kind: history.KindExtend, Size: size}, 0)
			written.Count = keptCount
			b.addRead("a", history.Runs{}.AppendRuns(written, history.Run{Stamp: history.StampHole, Count: holeCount})...)
		}
	}
	runCases(t, history.ClassFile, map[string]historyCase{
		"extended":     {"", readAfterExtension(6, 4, 2)},
		"unchanged":    {"", readAfterExtension(2, 4, 0)},
		"not extended": {RuleLinearizable, readAfterExtension(6, 4, 0)},
		"truncated":    {RuleLinearizable, readAfterExtension(2, 2, 0)},
	})
}
