// Package check compares a history with the promises of the file system.
//
// Each object is checked on its own, by the checker of its class. Errors and durations are checked
// against the faults of the history.
//
// Invariants:
//   - An operation that failed or never returned may have taken effect, whole, or not at all.
//   - A write is saved if the next fsync or close of its descriptor succeeded. Only other writes,
//     called revocable, may be lost, and only until a different mount has observed them.
//   - A check that cannot be completed is a violation, never a pass.
package check

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/history"
)

// Rule names what a violation breaks.
type Rule string

// The rules.
const (
	// RuleLinearizable: content, size and attributes are linearizable, and saved writes survive.
	RuleLinearizable Rule = "linearizable"
	// RuleAppend: appends appear whole, exactly once and in real-time order.
	RuleAppend Rule = "append_once"
	// RuleAtomicName: lookups and listings find a file at exactly the path that renames gave it.
	RuleAtomicName Rule = "atomic_name"
	// RuleFalseENOENT: a path that always exists is never reported missing.
	RuleFalseENOENT Rule = "false_enoent"
	// RuleLock: locks exclude each other, and end with their holder.
	RuleLock Rule = "lock"
	// RuleAvailable: a call fails only if a fault separates it from the object's owner.
	RuleAvailable Rule = "available"
	// RuleRefusal: such a call fails with EHOSTUNREACH, within RefusalLimit.
	RuleRefusal Rule = "refusal"
	// RuleProgress: no call hangs, and a site that is cut off keeps changing what it owns.
	RuleProgress Rule = "progress"
	// RuleAgreement: all mounts read the same final state.
	RuleAgreement Rule = "agreement"
	// RuleComplete: the history has what the checkers need, and each search finished.
	RuleComplete Rule = "complete"
)

// maxViolationsPerRule limits the violations that a Verdict describes. All are counted.
const maxViolationsPerRule = 8

// Violation is one broken promise.
type Violation struct {
	Rule    Rule   `json:"rule"`
	Path    string `json:"path,omitempty"`
	Message string `json:"message"`
	// Evidence lists the operations and faults that show it.
	Evidence []string `json:"evidence,omitempty"`
}

// Verdict is the result of Run.
type Verdict struct {
	IsValid         bool                 `json:"valid"`
	ViolationCounts map[Rule]int         `json:"violation_counts"`
	OperationCount  int                  `json:"operations"`
	ObjectCount     int                  `json:"objects"`
	KindCounts      map[history.Kind]int `json:"successful_by_kind"`
	ErrorCounts     map[string]int       `json:"errors"`
	FaultCounts     map[string]int       `json:"faults"`
	// LongestCalls is the slowest call during each kind of fault in seconds, except on paused mounts.
	LongestCalls map[string]float64 `json:"longest_call_s"`
	// LongestRefusal is the slowest call that failed with EHOSTUNREACH, in seconds.
	LongestRefusal float64     `json:"longest_refusal_s"`
	Violations     []Violation `json:"violations"`
}

// GetError returns nil unless there is a violation.
func (v *Verdict) GetError() error {
	if len(v.Violations) == 0 {
		return nil
	}
	return fmt.Errorf("the history breaks promises: violations by rule are %v", v.ViolationCounts)
}

// checker holds the state of one Run.
type checker struct {
	*history.History
	operationsByID map[history.ID]*history.Operation
	// isRevocable contains the writes through a descriptor whose next fsync or close did not succeed.
	isRevocable map[history.ID]bool
	// searchTimeout limits the search for a linearization of one object.
	searchTimeout time.Duration

	// mutex guards the violations of verdict.
	mutex   sync.Mutex
	verdict Verdict
}

// Run checks a history. searchTimeout limits the time spent on each object.
func Run(merged *history.History, searchTimeout time.Duration) *Verdict {
	c := &checker{
		History: merged, searchTimeout: searchTimeout,
		operationsByID: map[history.ID]*history.Operation{}, isRevocable: findRevocableWrites(merged.Operations),
		verdict: Verdict{
			ViolationCounts: map[Rule]int{}, KindCounts: map[history.Kind]int{}, ErrorCounts: map[string]int{},
			FaultCounts: map[string]int{}, LongestCalls: map[string]float64{}, Violations: []Violation{},
		},
	}
	operationsByPath := map[string][]*history.Operation{}
	for _, operation := range merged.Operations {
		c.operationsByID[operation.ID] = operation
		c.countOperation(operation)
		if operation.Kind != history.KindMove {
			operationsByPath[operation.Path] = append(operationsByPath[operation.Path], operation)
		}
	}
	if len(operationsByPath) == 0 {
		c.addViolation(RuleComplete, "", "the history has no operations")
	}
	c.checkAvailability()
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range slices.Sorted(maps.Keys(operationsByPath)) {
		group.Go(func() error {
			c.checkObject(operationsByPath[path])
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	c.verdict.ObjectCount, c.verdict.IsValid = len(operationsByPath), len(c.verdict.Violations) == 0
	return &c.verdict
}

func (c *checker) countOperation(operation *history.Operation) {
	c.verdict.OperationCount++
	if operation.IsSuccessful() {
		c.verdict.KindCounts[operation.Kind]++
	} else if !operation.HasResult() && !operation.IsPending() && operation.Kind != history.KindMove {
		c.verdict.ErrorCounts[unix.ErrnoName(operation.Errno)]++
	}
}

func findRevocableWrites(operations []*history.Operation) map[history.ID]bool {
	isRevocable, isNextSaveSuccessful := map[history.ID]bool{}, map[history.ID]bool{}
	for _, operation := range slices.Backward(operations) {
		switch {
		case operation.Kind == history.KindSync || operation.Kind == history.KindClose:
			isNextSaveSuccessful[operation.Handle] = operation.IsSuccessful()
		case operation.Kind.IsMutation() && operation.Handle != 0 && !isNextSaveSuccessful[operation.Handle]:
			isRevocable[operation.ID] = true
		}
	}
	return isRevocable
}

func (c *checker) checkObject(operations []*history.Operation) {
	keepReturnedPages(operations)
	switch object := operations[0].Object; object.Class {
	case history.ClassFile, history.ClassSave:
		c.checkContent(operations)
	case history.ClassLog:
		c.checkLog(operations)
	case history.ClassName:
		c.checkName(operations)
	case history.ClassLock:
		c.checkLocks(operations)
	case history.ClassAttribute:
		c.checkAttribute(operations)
	default:
		c.addViolation(RuleComplete, object.Path, fmt.Sprintf("unknown class %q", object.Class))
	}
	c.checkAgreement(operations)
}

// checkAgreement compares the final operations that have the same arguments.
func (c *checker) checkAgreement(operations []*history.Operation) {
	firstByArguments := map[string]*history.Operation{}
	for _, operation := range operations {
		if !operation.IsFinal || !operation.HasResult() || operation.Class == history.ClassLock {
			continue
		}
		arguments := fmt.Sprint(operation.Kind, operation.Position, operation.Candidates)
		first := firstByArguments[arguments]
		if first == nil {
			firstByArguments[arguments] = operation
		} else if first.Errno != operation.Errno || first.Size != operation.Size || first.Value != operation.Value ||
			!slices.Equal(first.Runs, operation.Runs) || !slices.Equal(first.Found, operation.Found) {
			c.addViolation(RuleAgreement, operation.Path, "two mounts read different final states", first, operation)
		}
	}
	if !slices.ContainsFunc(operations, func(o *history.Operation) bool { return o.IsFinal && o.HasResult() }) {
		c.addViolation(RuleComplete, operations[0].Path, "no final operation succeeded")
	}
}

// addViolation adds the faults around the evidence to it, except the frequent clock jumps.
func (c *checker) addViolation(rule Rule, path, message string, evidence ...*history.Operation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.verdict.ViolationCounts[rule]++
	if c.verdict.ViolationCounts[rule] > maxViolationsPerRule {
		return
	}
	violation := Violation{Rule: rule, Path: path, Message: message}
	for _, fault := range c.Faults {
		if fault.Kind != history.FaultClockJump && slices.ContainsFunc(evidence, func(o *history.Operation) bool { return isDuringFault(fault, o.CallNs, o.ReturnNs) }) {
			violation.Evidence = append(violation.Evidence, fault.String())
		}
	}
	for _, operation := range evidence {
		violation.Evidence = append(violation.Evidence, operation.String())
	}
	c.verdict.Violations = append(c.verdict.Violations, violation)
}
