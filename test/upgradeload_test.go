package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// upgradeLoad saves files through each mount in turn, and reads each back through another. No call may fail.
type upgradeLoad struct {
	cluster *harness.Cluster
	// mutex is held for reading during each step, so changeMounts returns only when the removed mounts are idle.
	mutex    sync.RWMutex
	mountIDs []string
	// directory, relative to a mount, has the files.
	directory string
	// contents has the last save of each worker's files, by relative path.
	contents  [3]map[string][]byte
	saveCount atomic.Int64
	// longestStep is a time.Duration.
	longestStep atomic.Int64
	stop        func()
}

func startUpgradeLoad(t *testing.T, cluster *harness.Cluster, directory string, mountIDs ...string) *upgradeLoad {
	load := &upgradeLoad{cluster: cluster, directory: directory, mountIDs: mountIDs}
	ctx, cancel := context.WithCancel(t.Context())
	var workers sync.WaitGroup
	for worker := range load.contents {
		load.contents[worker] = map[string][]byte{}
		workers.Go(func() {
			for step := 0; ctx.Err() == nil; step++ {
				if err := load.runStep(worker, step); err != nil {
					t.Errorf("at %s: %v", time.Now().Format(time.StampMilli), err)
					return
				}
			}
		})
	}
	load.stop = func() { cancel(); workers.Wait() }
	t.Cleanup(load.stop)
	return load
}

// runStep first checks the file's previous content, which another program may have written at another site.
func (load *upgradeLoad) runStep(worker, step int) (err error) {
	const fileCount = 23
	load.mutex.RLock()
	defer load.mutex.RUnlock()
	startTime, path := time.Now(), fmt.Sprintf("%s/%d-%d", load.directory, worker, step%fileCount)
	getPath := func(offset int) string {
		return load.cluster.GetPath(load.mountIDs[(step+offset)%len(load.mountIDs)], path)
	}
	if previous, exists := load.contents[worker][path]; exists {
		err = harness.CheckContent(getPath(1), previous)
	}
	content := buildFixtureContent(fmt.Sprint(path, step), []int{300, 20_000, 5000, 60_000, 150_000}[step%5])
	err = errors.Join(err, saveFile(getPath(0), content), harness.CheckContent(getPath(1+worker), content))
	load.contents[worker][path] = content
	load.saveCount.Add(1)
	load.longestStep.Store(max(load.longestStep.Load(), int64(time.Since(startTime))))
	return err
}

func (load *upgradeLoad) changeMounts(directory string, mountIDs ...string) {
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.directory, load.mountIDs = directory, mountIDs
}

// waitForSaves lets each phase of a test have its share of the load.
func (load *upgradeLoad) waitForSaves(t *testing.T) {
	const saveCount = 15
	for expected := load.saveCount.Load() + saveCount; load.saveCount.Load() < expected; time.Sleep(10 * time.Millisecond) {
		if t.Failed() {
			t.FailNow()
		}
	}
}

// checkFiles stops the load, and reads all its files at the first mount of each of sites.
func (load *upgradeLoad) checkFiles(t *testing.T, sites ...string) {
	load.stop()
	for _, site := range sites {
		for _, contents := range load.contents {
			for path, content := range contents {
				harness.RequireNoError(t, harness.CheckContent(load.cluster.GetPath(sim.FormatProcessID(site, 1), path), content))
			}
		}
	}
	t.Logf("%d saves; the longest took %v with its two reads", load.saveCount.Load(), time.Duration(load.longestStep.Load()))
}

// installProgram replaces the file at path, as a package manager does. Running processes keep their program.
func installProgram[Program ~string](t *testing.T, path string, program Program) {
	content, err := os.ReadFile(string(program))
	harness.RequireNoError(t, errors.Join(err, os.WriteFile(path+".new", content, 0o755), os.Rename(path+".new", path)))
}
