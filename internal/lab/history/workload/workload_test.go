package workload

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
)

// localFileSystem is a local directory. It serializes the calls on content, because Linux's own
// file systems let a read observe part of a write, and a listing part of a rename.
type localFileSystem struct {
	*Mount
	mutex *sync.Mutex
	// dropsWrites makes every WriteAt past the start of a file report success without effect.
	dropsWrites bool
}

type localFile struct {
	File
	localFileSystem *localFileSystem
}

func (l *localFileSystem) acquireLock() (release func()) {
	l.mutex.Lock()
	return l.mutex.Unlock
}

func (l *localFileSystem) MoveTree(context.Context, string, string) error { return nil }
func (l *localFileSystem) HoldTree(context.Context, string, string) error { return nil }

func (l *localFileSystem) OpenFile(path string, flags int, method history.Method) (File, error) {
	defer l.acquireLock()() // O_TRUNC changes the content.
	file, err := l.Mount.OpenFile(path, flags, method)
	return localFile{file, l}, err
}

func (l *localFileSystem) GetSize(path string) (int64, error) {
	defer l.acquireLock()()
	return l.Mount.GetSize(path)
}

func (l *localFileSystem) ListNames(path string) ([]string, error) {
	defer l.acquireLock()()
	return l.Mount.ListNames(path)
}

func (l *localFileSystem) Rename(source, target string, flags uint) error {
	defer l.acquireLock()()
	return l.Mount.Rename(source, target, flags)
}

func (f localFile) ReadAt(buffer []byte, offset int64) (int, error) {
	defer f.localFileSystem.acquireLock()()
	return f.File.ReadAt(buffer, offset)
}

func (f localFile) CopyRange(output File, offset int64, count int) (int, error) {
	defer f.localFileSystem.acquireLock()()
	return f.File.(rangeCopier).CopyRange(output.(localFile).File, offset, count)
}

func (f localFile) WriteAt(data []byte, offset int64) error {
	defer f.localFileSystem.acquireLock()()
	if f.localFileSystem.dropsWrites && offset > 0 {
		return nil
	}
	return f.File.WriteAt(data, offset)
}

func (f localFile) Append(data []byte) error {
	defer f.localFileSystem.acquireLock()()
	return f.File.Append(data)
}

func (f localFile) Truncate(size int64) error {
	defer f.localFileSystem.acquireLock()()
	return f.File.Truncate(size)
}

func (f localFile) Extend(size int64) error {
	defer f.localFileSystem.acquireLock()()
	return f.File.Extend(size)
}

func (f localFile) GetSize() (int64, error) {
	defer f.localFileSystem.acquireLock()()
	return f.File.GetSize()
}

// checkLocalRun runs all phases in a local directory, and returns the verdict.
func checkLocalRun(t *testing.T, dropsWrites bool) *check.Verdict {
	t.Helper()
	recordPath := filepath.Join(t.TempDir(), "record")
	recorder, recorderErr := history.CreateRecorder(recordPath)
	mount, err := OpenMount(t.TempDir(), "")
	if err := errors.Join(recorderErr, err); err != nil {
		t.Fatal(err)
	}
	defer mount.Close()
	target := Target{FileSystem: &localFileSystem{mount, new(sync.Mutex), dropsWrites}, Name: "local"}
	options := Options{
		Directory: DefaultDirectory, Sites: []string{"site"}, Site: "site", GroupCount: 1, Seed: 1,
		ThinkTime: time.Millisecond, MoveInterval: time.Second,
	}
	runPhase := func(phase string, clientCountsByProfile map[string]int) error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var group errgroup.Group
		for profile, clientCount := range clientCountsByProfile {
			options.Phase, options.Profile, options.FirstClient = phase, profile, options.FirstClient+10
			ownOptions := options
			group.Go(func() error { return Run(ctx, &ownOptions, slices.Repeat([]Target{target}, clientCount), recorder) })
		}
		return group.Wait()
	}
	err = errors.Join(runPhase(PhasePrepare, map[string]int{ProfileGeneral: 1}),
		runPhase(PhaseLoad, map[string]int{ProfileGeneral: 4, ProfileMethods: 3, ProfileMappings: 1, ProfileLocks: 3, ProfileSiblings: 2, ProfileAppendFlag: 2}),
		runPhase(PhaseFinal, map[string]int{ProfileGeneral: 2}), recorder.Close())
	merged, loadErr := history.LoadRecords([]string{recordPath}, 0)
	if err := errors.Join(err, loadErr); err != nil {
		t.Fatal(err)
	}
	return check.Run(merged, time.Minute)
}

func TestLocalFileSystemPasses(t *testing.T) {
	verdict := checkLocalRun(t, false)
	if !verdict.IsValid || verdict.KindCounts[history.KindWrite] == 0 {
		t.Fatalf("got %+v, expected a valid history with writes", verdict)
	}
	for _, name := range ListMethodUses() {
		if verdict.MethodCounts[name] == 0 {
			t.Errorf("no %s succeeded", name)
		}
	}
}

func TestFileSystemThatDropsWritesFails(t *testing.T) {
	verdict := checkLocalRun(t, true)
	for _, rule := range []check.Rule{check.RuleLinearizable, check.RuleSlots} {
		if verdict.ViolationCounts[rule] == 0 {
			t.Errorf("got the violations %v, expected one of the rule %s", verdict.ViolationCounts, rule)
		}
	}
}

func TestAccessPastTheEndOfAMappedFileIsABusError(t *testing.T) {
	mount, err := OpenMount(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer mount.Close()
	file, err := mount.OpenFile("empty", os.O_RDWR|os.O_CREATE, history.MethodSharedMapping)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	slot := make([]byte, slotSize)
	_, readErr := file.ReadAt(slot, 0)
	if writeErr := file.WriteAt(slot, 0); !errors.Is(readErr, history.ErrnoBusError) || !errors.Is(writeErr, history.ErrnoBusError) {
		t.Errorf("got the errors %v and %v, expected SIGBUS for the load and the store", readErr, writeErr)
	}
}
