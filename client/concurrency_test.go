package client_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestContention(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, Shape: wan.Shape{RTT: 4 * time.Millisecond}})
	actors := []*client.Client{dialSite(t, cluster, 1), dialSite(t, cluster, 1), dialSite(t, cluster, 2)}
	ctx := t.Context()
	runActors := func(t *testing.T, threadsPerActor int, run func(actor *client.Client, thread int) error) {
		var group errgroup.Group
		for thread := range threadsPerActor * len(actors) {
			group.Go(func() error { return run(actors[thread%len(actors)], thread) })
		}
		requireSuccess(t, group.Wait())
	}

	t.Run("each append appears once", func(t *testing.T) {
		const recordCount = 100
		formatRecord := func(thread, index int) string {
			return fmt.Sprintf("%d %3d %s", thread, index, strings.Repeat("x", 300))
		}
		runActors(t, 2, func(actor *client.Client, thread int) error {
			file, err := actor.OpenFile(ctx, "log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
			if err != nil {
				return err
			}
			for index := 0; index < recordCount && err == nil; index++ {
				_, err = fmt.Fprintln(file, formatRecord(thread, index))
				time.Sleep(time.Millisecond) // The other threads ask for the lease meanwhile.
			}
			return cmp.Or(err, file.Close())
		})
		content, err := actors[0].ReadFile(ctx, "log")
		requireSuccess(t, err)
		nextIndex := make([]int, 2*len(actors))
		for line := range strings.Lines(string(content)) {
			thread := int(line[0] - '0')
			if line != formatRecord(thread, nextIndex[thread])+"\n" {
				t.Fatalf("got record %.10q, expected number %d", line, nextIndex[thread])
			}
			nextIndex[thread]++
		}
		if count := bytes.Count(content, []byte("\n")); count != recordCount*len(nextIndex) {
			t.Errorf("got %d records, expected %d", count, recordCount*len(nextIndex))
		}
	})

	t.Run("truncating opens make progress", func(t *testing.T) {
		runActors(t, 2, func(actor *client.Client, _ int) error {
			for range 20 {
				file, err := actor.Create(ctx, "truncated")
				if err != nil {
					return err
				}
				if err := file.Close(); err != nil {
					return err
				}
			}
			return nil
		})
	})

	t.Run("each exclusive create has one winner", func(t *testing.T) {
		requireSuccess(t, actors[0].Mkdir(ctx, "exclusive", 0o755))
		winners := make([]atomic.Int32, 60)
		runActors(t, 2, func(actor *client.Client, _ int) error {
			for index := range winners {
				file, err := actor.OpenFile(ctx, fmt.Sprint("exclusive/", index), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
				if err == nil {
					winners[index].Add(1)
					err = file.Close()
				}
				if err != nil && !errors.Is(err, syscall.EEXIST) {
					return err
				}
			}
			return nil
		})
		for index := range winners {
			if count := winners[index].Load(); count != 1 {
				t.Errorf("name %d was created %d times", index, count)
			}
		}
	})

	t.Run("a file that is saved by rename is never missing or partial", func(t *testing.T) {
		requireSuccess(t, actors[0].Mkdir(ctx, "saves", 0o755))
		const size = 70 << 10
		requireSuccess(t, actors[0].WriteFile(ctx, "saves/scene", make([]byte, size), 0o644))
		runActors(t, 2, func(actor *client.Client, thread int) error {
			for range 15 {
				temporary := fmt.Sprint("saves/temporary", thread)
				if err := cmp.Or(actor.WriteFile(ctx, temporary, bytes.Repeat([]byte{byte(thread)}, size), 0o644), actor.Rename(ctx, temporary, "saves/scene")); err != nil {
					return err
				}
				if content, err := actor.ReadFile(ctx, "saves/scene"); err != nil || len(content) != size || bytes.Count(content, content[:1]) != size {
					return fmt.Errorf("got %d bytes, expected %d equal ones: %w", len(content), size, err)
				}
			}
			return nil
		})
	})

	t.Run("crossed directory moves make no cycle", func(t *testing.T) {
		for round := range 5 {
			root := fmt.Sprint("crossed", round)
			requireSuccess(t, cmp.Or(actors[0].MkdirAll(ctx, root+"/p/q", 0o755), actors[2].MkdirAll(ctx, root+"/r/s", 0o755)))
			results := make(chan error)
			go func() { results <- actors[0].Rename(ctx, root+"/p", root+"/r/s/p") }()
			go func() { results <- actors[2].Rename(ctx, root+"/r", root+"/p/q/r") }()
			if first, second := <-results, <-results; (first == nil) == (second == nil) {
				t.Fatalf("got errors %v and %v, expected exactly one", first, second)
			}
			distribution, err := actors[1].LocateTree(ctx, root)
			if err != nil || distribution.FragmentsBySite["site1"]+distribution.FragmentsBySite["site2"] != 5 {
				t.Fatalf("got %+v and error %v, expected 5 directories", distribution, err)
			}
		}
	})
}

func TestNodeFailureCausesNoError(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	writer, reader, ctx := dialSite(t, cluster, 1), dialSite(t, cluster, 1), t.Context()
	var group errgroup.Group
	var isStopped, hasFailed atomic.Bool
	saveCounts := make([]atomic.Int64, 4)
	saveAndVerify := func(thread int, version int64) error {
		directory, content := fmt.Sprint("thread", thread), generateBytes(uint64(version), 1+int(version%3)*(50<<10))
		err := cmp.Or(writer.MkdirAll(ctx, directory, 0o755), writer.WriteFile(ctx, directory+"/new", content, 0o644), writer.Rename(ctx, directory+"/new", directory+"/scene"))
		if err != nil || thread%2 == 0 {
			return err
		}
		if actual, err := reader.ReadFile(ctx, directory+"/scene"); err != nil || !bytes.Equal(actual, content) {
			return fmt.Errorf("%s does not have version %d: %w", directory, version, err)
		}
		return nil
	}
	for thread := range saveCounts {
		group.Go(func() error {
			for ; !isStopped.Load(); saveCounts[thread].Add(1) {
				if err := saveAndVerify(thread, saveCounts[thread].Load()); err != nil {
					hasFailed.Store(true)
					return err
				}
			}
			return nil
		})
	}
	waitForProgress := func() {
		for thread := range saveCounts {
			target := saveCounts[thread].Load() + 5
			cluster.WaitUntil("saves continue", func() bool { return hasFailed.Load() || saveCounts[thread].Load() >= target })
		}
	}
	for node := range uint32(3) {
		waitForProgress()
		cluster.StopNode(node + 1)
		waitForProgress()
		cluster.StartNode(node + 1)
		cluster.WaitUntilHealthy()
	}
	isStopped.Store(true)
	requireSuccess(t, group.Wait())
}

// TestRemoteWritersDoNotDeadlock shares one file among the clients of a site that does not own it.
// A writer must be able to commit and release while the others' requests wait for it at their proxy.
func TestRemoteWritersDoNotDeadlock(t *testing.T) {
	t.Parallel()
	const clientCount, roundCount = 4, 40
	cluster := testcluster.Start(t, testcluster.Options{SiteCount: 2, Shape: wan.Shape{RTT: 4 * time.Millisecond}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	owner := dialSite(t, cluster, 1)
	requireSuccess(t, owner.WriteFile(ctx, "file", make([]byte, clientCount), 0o644))
	requireSuccess(t, owner.Hold(ctx, "file", cluster.GetConfig(1).Sites[0].Name, nil))
	var group errgroup.Group
	for index := range int64(clientCount) {
		file, err := dialSite(t, cluster, 2).OpenFile(ctx, "file", os.O_RDWR, 0)
		requireSuccess(t, err)
		group.Go(func() (err error) {
			for round := byte(1); round <= roundCount && err == nil; round++ {
				if _, err = file.WriteAt([]byte{round}, index); err == nil {
					time.Sleep(rand.N(10 * time.Millisecond))
					_, err = file.ReadAt(make([]byte, clientCount), 0)
				}
			}
			return cmp.Or(err, file.Close())
		})
	}
	requireSuccess(t, group.Wait())
	requireContent(t, owner, "file", bytes.Repeat([]byte{roundCount}, clientCount))
}
