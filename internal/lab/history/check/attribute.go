package check

import (
	"math"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// valueUnset is the state of an attribute before its first change. No read returns it.
const valueUnset = math.MinInt64

// checkAttribute checks that a mode or an extended attribute is a linearizable register.
func (c *checker) checkAttribute(operations []*history.Operation) {
	c.checkLinearizable(RuleLinearizable, model[int64]{
		initial: valueUnset,
		step:    stepAttribute,
		isEqual: func(a, b int64) bool { return a == b },
	}.buildPorcupineModel(), c.buildEntries(operations, history.KindGetAttribute))
}

func stepAttribute(value int64, operation *history.Operation) []int64 {
	switch {
	case !operation.IsSuccessful():
		return []int64{value, operation.Value}
	case operation.Kind == history.KindSetAttribute || operation.Value == value:
		return []int64{operation.Value}
	}
	return nil
}
