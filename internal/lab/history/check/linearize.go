package check

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	// lateEffectLimit is how long after its failure a mutation may still take effect. Without a
	// limit, every failed mutation would be concurrent with the rest of the history.
	lateEffectLimit = 30 * time.Second
	// evidenceCount is how many operations before a violation are shown.
	evidenceCount = 12
)

// model is the sequential specification of an object with the state S.
type model[S any] struct {
	initial S
	// step returns every state that can follow operation, and none if its result is impossible.
	step    func(state S, operation *history.Operation) []S
	isEqual func(a, b S) bool
}

func (m model[S]) buildPorcupineModel() porcupine.Model {
	specification := porcupine.NondeterministicModel{
		Init: func() []any { return []any{m.initial} },
		Step: func(state, input, _ any) (states []any) {
			for _, next := range m.step(state.(S), input.(*history.Operation)) {
				states = append(states, next)
			}
			return states
		},
		Equal: func(a, b any) bool { return m.isEqual(a.(S), b.(S)) },
	}
	return specification.ToModel()
}

// buildEntry returns the interval in which operation can have taken effect.
func buildEntry(operation *history.Operation) porcupine.Operation {
	entry := porcupine.Operation{Input: operation, Call: operation.CallNs, Return: operation.ReturnNs}
	if !operation.HasResult() {
		entry.Return = max(operation.CallNs, operation.ReturnNs) + int64(lateEffectLimit)
	}
	return entry
}

// isLinearizable is also false if the search times out.
func (c *checker) isLinearizable(specification porcupine.Model, entries []porcupine.Operation) bool {
	return porcupine.CheckOperationsTimeout(specification, entries, c.searchTimeout) == porcupine.Ok
}

// findLongestLinearization returns the indexes of the longest partial linearization, unless the result is porcupine.Ok.
func (c *checker) findLongestLinearization(specification porcupine.Model, entries []porcupine.Operation) (result porcupine.CheckResult, longest []int) {
	if c.isLinearizable(specification, entries) {
		return porcupine.Ok, nil
	}
	result, details := porcupine.CheckOperationsVerbose(specification, entries, c.searchTimeout)
	for _, partial := range details.PartialLinearizations()[0] {
		if len(partial) > len(longest) {
			longest = partial
		}
	}
	return result, longest
}

// checkLinearizable reports a violation of rule unless entries have a linearization.
func (c *checker) checkLinearizable(rule Rule, specification porcupine.Model, entries []porcupine.Operation) {
	result, longest := c.findLongestLinearization(specification, entries)
	if result == porcupine.Ok {
		return
	}
	blocked, evidence := findBlockedOperation(entries, longest)
	message := fmt.Sprintf("no linearization includes %s", blocked)
	if result == porcupine.Unknown {
		rule, message = RuleComplete, fmt.Sprintf("the search for a linearization timed out after %s at %s", c.searchTimeout, blocked)
	}
	c.addViolation(rule, blocked.Path, message, evidence...)
}

// findBlockedOperation returns the operation that returned first among those that the partial
// linearization lacks, and the last operations that were called before then.
func findBlockedOperation(entries []porcupine.Operation, partial []int) (blocked *history.Operation, evidence []*history.Operation) {
	isLinearized := make([]bool, len(entries))
	for _, index := range partial {
		isLinearized[index] = true
	}
	blocked = entries[0].Input.(*history.Operation)
	deadline := int64(math.MaxInt64)
	for index, entry := range entries {
		if !isLinearized[index] && entry.Return < deadline {
			blocked, deadline = entry.Input.(*history.Operation), entry.Return
		}
	}
	mutationCount := 0
	for _, entry := range slices.Backward(entries) {
		operation := entry.Input.(*history.Operation)
		isRelevant := len(evidence) < evidenceCount || operation.Kind.IsMutation() && mutationCount < evidenceCount
		if operation == blocked || entry.Call <= deadline && isRelevant {
			evidence = append(evidence, operation)
			if operation.Kind.IsMutation() {
				mutationCount++
			}
		}
	}
	slices.SortFunc(evidence, func(a, b *history.Operation) int { return cmp.Compare(a.CallNs, b.CallNs) })
	return blocked, evidence
}
