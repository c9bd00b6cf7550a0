package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
)

// LaunchScene is the scene of a launch. All processes of one launch need the same values.
type LaunchScene struct {
	// Directory is relative to the root of the file system.
	Directory string
	Seed      uint64
	// Scale multiplies the number of files.
	Scale float64
}

func (s LaunchScene) buildTrees() (trees []tree) {
	for _, layout := range launchLayouts {
		trees = append(trees, SuiteOptions{Scale: s.Scale}.scaleLayout(layout).buildTree(s.Seed, rand.New(rand.NewPCG(s.Seed, 0))))
	}
	return trees
}

// WriteFiles creates the scene through the mount at mountPath.
func (s LaunchScene) WriteFiles(ctx context.Context, mountPath string) error {
	err := checkScale(s.Scale)
	for _, built := range s.buildTrees() {
		if err == nil {
			err = built.writeFiles(ctx, filepath.Join(mountPath, s.Directory))
		}
	}
	return err
}

// sceneLoader has the content of a scene, with which it compares what the clients read.
type sceneLoader struct {
	directory string
	reads     []fileRead
	expected  [][]byte
	indices   []int
}

func (s LaunchScene) newLoader() *sceneLoader {
	loader := &sceneLoader{directory: s.Directory}
	for _, built := range s.buildTrees() {
		for _, file := range built.listFiles() {
			loader.indices = append(loader.indices, len(loader.reads))
			loader.reads = append(loader.reads, fileRead{file, [][2]int64{{0, file.GetSize()}}})
		}
	}
	loader.expected = listExpectedBytes(loader.reads)
	return loader
}

// loadScene reads the scene with all clients at once, and returns the seconds from startTime until each had finished.
func (l *sceneLoader) loadScene(ctx context.Context, clients []*client.Client, startTime time.Time) ([]float64, error) {
	seconds := make([]float64, len(clients))
	var group errgroup.Group
	for clientIndex, dialed := range clients {
		group.Go(func() error {
			_, err := runThreads(ctx, launchThreadCount, l.indices, func(index int, buffer []byte) (int64, error) {
				return 0, verifyRead(newClientOpener(ctx, dialed), l.directory, l.reads[index], l.expected[index], slices.Grow(buffer[:0], len(l.expected[index])))
			})
			seconds[clientIndex] = roundValue(time.Since(startTime).Seconds())
			return err
		})
	}
	return seconds, group.Wait()
}

// dialLaunchClients returns count new clients, each with its own sockets. After an error, it returns those that the caller must close.
func dialLaunchClients(config client.Config, count int) (clients []*client.Client, err error) {
	if count < 1 {
		return nil, fmt.Errorf("--clients must be positive, got %d", count)
	}
	for range count {
		dialed, err := client.Dial(config, client.Options{MetadataCacheBytes: launchCacheBytes, BlockCacheBytes: launchCacheBytes})
		if err != nil {
			return clients, err
		}
		clients = append(clients, dialed)
	}
	return clients, nil
}

// LaunchTimes is the output of "bench launch run".
type LaunchTimes struct {
	// Seconds has the load time of each client, counted from the common start.
	Seconds []float64 `json:"client_wall_s"`
}

// RunClients loads the scene from an existing cluster with clientCount new clients, at startTime or, if that is zero, at once.
func (s LaunchScene) RunClients(ctx context.Context, config client.Config, clientCount int, startTime time.Time) (times LaunchTimes, err error) {
	if err := checkScale(s.Scale); err != nil {
		return times, err
	}
	loader := s.newLoader()
	clients, err := dialLaunchClients(config, clientCount)
	if err == nil {
		if startTime.IsZero() {
			startTime = time.Now().Add(settleDelay)
		}
		sleepUntil(ctx, startTime)
		times.Seconds, err = loader.loadScene(ctx, clients, startTime)
	}
	var closing errgroup.Group
	for _, dialed := range clients {
		closing.Go(func() error { return dialed.Close(ctx) })
	}
	return times, errors.Join(err, closing.Wait())
}
