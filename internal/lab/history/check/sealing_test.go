package check

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// treeBuilder writes the history of a tree of two files.
type treeBuilder struct {
	*builder
	// files are the final contents.
	files [2]history.Runs
}

// buildTree adds the final operations to the history of build.
func buildTree(build func(*treeBuilder)) func(*builder) {
	return func(b *builder) {
		t := &treeBuilder{builder: b}
		build(t)
		for index, content := range t.files {
			t.useFile(index, func() { b.addFinalRead(content...) })
		}
		t.addCommand(history.KindList, 0)
	}
}

func (t *treeBuilder) useFile(index int, add func()) {
	tree := t.object
	t.object = history.Object{Path: fmt.Sprint(tree.Path, "/", index), Class: history.ClassLog, Tree: tree.Path, FileIndex: index}
	add()
	t.object = tree
}

func (t *treeBuilder) addAppend(index int, errno syscall.Errno) {
	t.useFile(index, func() {
		operation := history.Operation{Kind: history.KindAppend, Count: 2, Errno: errno}
		if run := t.addWrite("a", operation, 0); errno == 0 {
			t.files[index] = append(t.files[index], run)
		}
	})
}

func (t *treeBuilder) addRejectedOpen() {
	t.useFile(0, func() { t.addOperation("a", history.Operation{Kind: history.KindOpen, Errno: syscall.EROFS}) })
}

func (t *treeBuilder) addCommand(kind history.Kind, errno syscall.Errno) *history.Operation {
	return t.addOperation("a", history.Operation{Kind: kind, Errno: errno})
}

func (t *treeBuilder) addSnapshotUse(site string, kind history.Kind, snapshot *history.Operation, errno syscall.Errno) *history.Operation {
	return t.addOperation(site, history.Operation{Kind: kind, Predecessor: snapshot.ID, Errno: errno})
}

// addSnapshotRead reads the first appends of each file.
func (t *treeBuilder) addSnapshotRead(snapshot *history.Operation, appendCounts [2]int) *history.Operation {
	read := t.addSnapshotUse("b", history.KindReadSnapshot, snapshot, 0)
	for index, count := range appendCounts {
		read.Files = append(read.Files, slices.Clone(t.files[index][:count]))
	}
	return read
}

// readSnapshotOfAppends appends to both files before, during and after a snapshot.
func readSnapshotOfAppends(appendCountsByRead ...[2]int) func(*builder) {
	return buildTree(func(t *treeBuilder) {
		appendToBoth := func() { t.addAppend(0, 0); t.addAppend(1, 0) }
		appendToBoth()
		snapshot := t.addCommand(history.KindSnapshot, 0)
		appendToBoth()
		snapshot.ReturnNs = t.nowNs
		appendToBoth()
		for _, appendCounts := range appendCountsByRead {
			t.addSnapshotRead(snapshot, appendCounts)
		}
	})
}

func refuseSnapshotRead(copySite string, faultKind history.FaultKind) func(*builder) {
	return buildTree(func(t *treeBuilder) {
		snapshot := t.addCommand(history.KindSnapshot, 0)
		t.addSnapshotUse(copySite, history.KindCopy, snapshot, 0)
		t.addFault(faultKind, "b", time.Second)
		t.addSnapshotUse("b", history.KindReadSnapshot, snapshot, syscall.EHOSTUNREACH)
	})
}

func changeSnapshot(errno syscall.Errno) func(*builder) {
	return buildTree(func(t *treeBuilder) {
		t.addSnapshotUse("b", history.KindChangeSnapshot, t.addCommand(history.KindSnapshot, 0), errno)
	})
}

func TestSnapshotHistories(t *testing.T) {
	runCases(t, history.ClassTree, map[string]historyCase{
		"instant at the call":           {"", readSnapshotOfAppends([2]int{1, 1}, [2]int{1, 1})},
		"instant between two appends":   {"", readSnapshotOfAppends([2]int{2, 1})},
		"instant at the return":         {"", readSnapshotOfAppends([2]int{2, 2})},
		"two instants":                  {RuleSealAtomic, readSnapshotOfAppends([2]int{1, 2})},
		"acknowledged append is absent": {RuleSealAtomic, readSnapshotOfAppends([2]int{1, 0})},
		"later append is present":       {RuleSealAtomic, readSnapshotOfAppends([2]int{3, 2})},
		"content changes":               {RuleSealedContent, readSnapshotOfAppends([2]int{1, 1}, [2]int{2, 1})},
		"unsaved append is absent": {"", buildTree(func(t *treeBuilder) {
			t.addAppend(0, 0)
			closing, snapshot := t.Operations[len(t.Operations)-1], t.addCommand(history.KindSnapshot, 0)
			closing.ReturnNs = snapshot.ReturnNs
			t.addSnapshotRead(snapshot, [2]int{})
		})},
		"corrupt content": {RuleSealAtomic, buildTree(func(t *treeBuilder) {
			t.addAppend(0, 0)
			t.addSnapshotRead(t.addCommand(history.KindSnapshot, 0), [2]int{1, 0}).Files[0][0].Stamp = history.StampCorrupt
		})},
		"rejected command has an effect": {RuleSealAtomic, buildTree(func(t *treeBuilder) {
			t.addSnapshotRead(t.addCommand(history.KindSnapshot, syscall.EBUSY), [2]int{})
		})},
		"change gives EROFS":              {"", changeSnapshot(syscall.EROFS)},
		"change succeeds":                 {RuleReadOnly, changeSnapshot(0)},
		"change gives another error":      {RuleAvailable, changeSnapshot(syscall.EPERM)},
		"refusal without a copy":          {"", refuseSnapshotRead("a", history.FaultPartition)},
		"refusal with a copy":             {RuleSealedCopy, refuseSnapshotRead("b", history.FaultPartition)},
		"refusal while that site is down": {"", refuseSnapshotRead("b", history.FaultSiteDown)},
	})
}

func TestSealHistories(t *testing.T) {
	sealAndUnseal := func(t *treeBuilder) {
		t.addAppend(0, 0)
		t.addCommand(history.KindSeal, 0)
		t.addRejectedOpen()
		t.addCommand(history.KindUnseal, 0)
		t.addCommand(history.KindUnseal, syscall.EINVAL)
		t.addAppend(0, 0)
	}
	runCases(t, history.ClassTree, map[string]historyCase{
		"seal and unseal":                   {"", buildTree(sealAndUnseal)},
		"append is lost":                    {RuleAppend, buildTree(func(t *treeBuilder) { sealAndUnseal(t); t.files[0] = t.files[0][1:] })},
		"EROFS after unseal":                {RuleReadOnly, buildTree(func(t *treeBuilder) { sealAndUnseal(t); t.addRejectedOpen() })},
		"append after seal":                 {RuleReadOnly, buildTree(func(t *treeBuilder) { t.addCommand(history.KindSeal, 0); t.addAppend(0, 0) })},
		"EROFS after EBUSY":                 {RuleReadOnly, buildTree(func(t *treeBuilder) { t.addCommand(history.KindSeal, syscall.EBUSY); t.addRejectedOpen() })},
		"unseal without seal":               {RuleReadOnly, buildTree(func(t *treeBuilder) { t.addCommand(history.KindUnseal, 0) })},
		"error without fault":               {RuleAvailable, buildTree(func(t *treeBuilder) { t.addCommand(history.KindSeal, syscall.EIO) })},
		"conflict without a second command": {RuleAvailable, buildTree(func(t *treeBuilder) { t.addCommand(history.KindSeal, syscall.ENOENT) })},
		"conflict of two commands": {"", buildTree(func(t *treeBuilder) {
			failed := t.addCommand(history.KindSnapshot, syscall.EROFS)
			failed.ReturnNs = t.addCommand(history.KindSeal, 0).ReturnNs
		})},
		"refused seal has an effect": {"", buildTree(func(t *treeBuilder) {
			t.addFault(history.FaultPartition, "b", time.Second)
			t.addCommand(history.KindSeal, syscall.EHOSTUNREACH)
			t.addRejectedOpen()
		})},
		"rejected append has an effect": {RuleReadOnly, buildTree(func(t *treeBuilder) {
			seal := t.addCommand(history.KindSeal, 0)
			t.addAppend(0, syscall.EROFS)
			seal.ReturnNs = t.nowNs
			t.files[0] = history.Runs{{Stamp: t.Operations[2].ID, Count: 2}}
		})},
	})
}
