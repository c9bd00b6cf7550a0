// Package check compares a history with the promises of the file system.
//
// Each object is checked on its own, by the checker of its class. Errors and durations are checked
// against the faults of the history.
//
// Invariants:
//   - An operation that failed or never returned may have taken effect, whole, or not at all.
//   - A write is saved if a later fsync or close of its descriptor succeeded. Only other writes,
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

	"github.com/guhl-pictures/roamfs/internal/lab/history"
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
	// RuleLostLock: a descriptor whose lock another one has taken neither reads nor writes again.
	RuleLostLock Rule = "lost_lock"
	// RuleLostUpdate: a record that is only changed under a lock includes every saved update.
	RuleLostUpdate Rule = "lost_update"
	// RuleSlots: a saved store survives, and no write-back of a page reverts other bytes.
	RuleSlots Rule = "slots"
	// RuleOpenFile: a descriptor keeps its file after the path is replaced.
	RuleOpenFile Rule = "open_file"
	// RuleSealAtomic: a snapshot is its source at one instant of the command.
	RuleSealAtomic Rule = "seal_atomic"
	// RuleSealedContent: all reads of a snapshot agree.
	RuleSealedContent Rule = "sealed_content"
	// RuleReadOnly: a change fails with EROFS, and has no effect, exactly while its tree is sealed.
	RuleReadOnly Rule = "read_only"
	// RuleSealedCopy: a site with a finished copy reads the tree without any other site.
	RuleSealedCopy Rule = "sealed_copy"
	// RuleAvailable: a call fails only if a fault separates it from the object's owner.
	RuleAvailable Rule = "available"
	// RuleRefusal: such a call fails with EHOSTUNREACH, within RefusalLimit.
	RuleRefusal Rule = "refusal"
	// RuleProgress: no call exceeds StallLimit, and a site that is cut off keeps changing what it owns.
	RuleProgress Rule = "progress"
	// RuleHang: every call returns.
	RuleHang Rule = "hang"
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
	// MethodCounts counts the successful reads and writes that are not plain, such as "read mmap".
	MethodCounts map[string]int `json:"successful_by_method"`
	// LostLockCount is the number of descriptors of counters that were used after they had lost their lock.
	LostLockCount int `json:"lost_locks"`
	// UncheckedReadCount counts the short reads of the page cache of a paused mount that use no mapping.
	UncheckedReadCount int `json:"unchecked_reads"`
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
	// saves maps each write through a descriptor to the first later fsync or close of it that succeeded.
	saves map[history.ID]*history.Operation
	// searchTimeout limits the search for a linearization of one object.
	searchTimeout time.Duration

	// mutex guards verdict while the objects are checked.
	mutex   sync.Mutex
	verdict Verdict
}

// Run checks a history. searchTimeout limits the time spent on each object.
func Run(merged *history.History, searchTimeout time.Duration) *Verdict {
	c := &checker{
		History: merged, searchTimeout: searchTimeout,
		operationsByID: map[history.ID]*history.Operation{}, saves: findSaves(merged.Operations),
		verdict: Verdict{
			ViolationCounts: map[Rule]int{}, KindCounts: map[history.Kind]int{}, ErrorCounts: map[string]int{},
			FaultCounts: map[string]int{}, MethodCounts: map[string]int{}, LongestCalls: map[string]float64{}, Violations: []Violation{},
		},
	}
	operationsByPath := map[string][]*history.Operation{}
	for _, operation := range merged.Operations {
		c.operationsByID[operation.ID] = operation
		c.countOperation(operation)
		if c.isReadOfStoppedMount(operation) {
			c.verdict.UncheckedReadCount++
		} else if operation.Kind != history.KindMove {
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
		if operation.Method != history.MethodPlain {
			c.verdict.MethodCounts[fmt.Sprint(operation.Kind, " ", operation.Method)]++
		}
	} else if !operation.HasResult() && !operation.IsPending() && operation.Kind != history.KindMove {
		c.verdict.ErrorCounts[unix.ErrnoName(operation.Errno)]++
	}
}

func findSaves(operations []*history.Operation) map[history.ID]*history.Operation {
	saves, nextSaveByHandle := map[history.ID]*history.Operation{}, map[history.ID]*history.Operation{}
	for _, operation := range slices.Backward(operations) {
		switch {
		case operation.Kind.IsSave() && operation.IsSuccessful():
			nextSaveByHandle[operation.Handle] = operation
		case operation.Kind.IsMutation() && operation.Handle != 0:
			saves[operation.ID] = nextSaveByHandle[operation.Handle]
		}
	}
	return saves
}

// isRevocable reports whether operation is a write through a descriptor that was never saved.
func (c *checker) isRevocable(operation *history.Operation) bool {
	return operation.Kind.IsMutation() && operation.Handle != 0 && c.saves[operation.ID] == nil
}

// isSaved reports whether operation is a mutation that must survive.
func (c *checker) isSaved(operation *history.Operation) bool {
	return operation.Kind.IsMutation() && operation.IsSuccessful() && !c.isRevocable(operation)
}

// findFinalRead reports a violation and returns nil if there is none.
func (c *checker) findFinalRead(operations []*history.Operation) *history.Operation {
	for _, operation := range operations {
		if operation.IsFinal && operation.Kind == history.KindRead && operation.IsSuccessful() {
			return operation
		}
	}
	c.addViolation(RuleComplete, operations[0].Path, "no final read succeeded")
	return nil
}

func (c *checker) checkObject(operations []*history.Operation) {
	object := operations[0].Object
	keepReturnedPages(operations)
	if operations = c.checkRejectedWrites(operations); len(operations) == 0 {
		return
	}
	switch object.Class {
	case history.ClassFile:
		c.checkContent(operations)
	case history.ClassSave:
		c.checkContent(c.checkOpenFiles(operations))
	case history.ClassSlots:
		c.checkSlots(operations)
	case history.ClassCounter:
		c.checkLocks(operations)
		c.checkLostLocks(operations)
		c.checkUpdates(operations)
	case history.ClassLog:
		c.checkLog(operations)
	case history.ClassTree:
		c.checkTree(operations)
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
		if !operation.IsFinal || !operation.HasResult() || operation.Kind.IsLock() {
			continue
		}
		arguments := fmt.Sprint(operation.Kind, operation.Position, operation.Candidates)
		first := firstByArguments[arguments]
		if first == nil {
			firstByArguments[arguments] = operation
		} else if first.Errno != operation.Errno || first.Size != operation.Size || first.Value != operation.Value ||
			!slices.Equal(first.Runs, operation.Runs) || !slices.Equal(first.Found, operation.Found) || !slices.Equal(first.Slots, operation.Slots) {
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
