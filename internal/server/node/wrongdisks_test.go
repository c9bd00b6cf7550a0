package node_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

var diskSeedCount = flag.Uint64("disk-seeds", 2, "number of seeds of each TestRandomStarts test")

// diskShuffler starts nodes on wrong disks, and keeps the current ones.
type diskShuffler struct {
	*testcluster.Cluster
	t *testing.T
	// parkedWitnesses has the witness file of each node whose current disk is parked.
	parkedWitnesses map[uint32][]byte
}

// stopNode leaves the node with its current disk. That is the one that it has last served from.
func (shuffler *diskShuffler) stopNode(number uint32) {
	if shuffler.GetNode(number) != nil {
		shuffler.StopNode(number)
	}
	parked, isParked := shuffler.parkedWitnesses[number]
	if !isParked {
		return
	}
	delete(shuffler.parkedWitnesses, number)
	path := shuffler.GetDataDirectory(number)
	if witness := shuffler.readWitness(number); bytes.Equal(witness, parked) || len(witness) == 0 {
		requireNoError(shuffler.t, errors.Join(unparkDisk(path), os.WriteFile(shuffler.GetWitnessPath(number), parked, 0o600)))
	} else {
		requireNoError(shuffler.t, os.RemoveAll(path+".current"))
	}
}

func (shuffler *diskShuffler) readWitness(number uint32) []byte {
	content, err := os.ReadFile(shuffler.GetWitnessPath(number))
	requireNoError(shuffler.t, err)
	return content
}

// startNode starts a stopped node on a copy of the directory with sourceSuffix, or on an empty one if that is "" or "new machine".
func (shuffler *diskShuffler) startNode(number uint32, sourceSuffix string) {
	path := shuffler.GetDataDirectory(number)
	shuffler.parkedWitnesses[number] = shuffler.readWitness(number)
	requireNoError(shuffler.t, os.Rename(path, path+".current"))
	if sourceSuffix == "new machine" {
		requireNoError(shuffler.t, os.Remove(shuffler.GetWitnessPath(number)))
	} else if sourceSuffix != "" {
		requireNoError(shuffler.t, os.CopyFS(path, os.DirFS(path+sourceSuffix)))
	}
	shuffler.StartNode(number)
}

// savedFiles saves and reads files whose content is their path, repeated.
type savedFiles struct {
	t     *testing.T
	mutex sync.Mutex
	paths []string
}

func buildSavedContent(path string) []byte { return bytes.Repeat([]byte(path), 8000) }

// checkFile fails the test for any answer but the content or a refusal.
func (files *savedFiles) checkFile(ctx context.Context, reader *client.Client, path string) error {
	content, err := reader.ReadFile(ctx, path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !bytes.Equal(content, buildSavedContent(path)) {
		files.t.Errorf("the saved file %s has %d bytes and error %v", path, len(content), err)
	}
	return err
}

// runCalls saves one file and reads the latest ones, for about duration.
func (files *savedFiles) runCalls(user *client.Client, path string, duration time.Duration) {
	ctx, cancel := context.WithTimeout(files.t.Context(), duration)
	defer cancel()
	var calls sync.WaitGroup
	files.mutex.Lock()
	for _, saved := range files.paths[max(0, len(files.paths)-4):] {
		calls.Go(func() { _ = files.checkFile(ctx, user, saved) })
	}
	files.mutex.Unlock()
	if user.WriteFile(ctx, path, buildSavedContent(path), 0o644) == nil {
		files.mutex.Lock()
		files.paths = append(files.paths, path)
		files.mutex.Unlock()
	}
	calls.Wait()
}

func TestRandomStartsOnWrongDisks(t *testing.T) {
	t.Parallel()
	for seed := range *diskSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomStarts(t, rand.New(rand.NewPCG(seed, 0)), seed%2 == 0, false)
		})
	}
}

func TestRandomStartsOfSitesOnOtherMachines(t *testing.T) {
	t.Parallel()
	for seed := range *diskSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomStarts(t, rand.New(rand.NewPCG(seed, 1)), seed%3 != 1, true)
		})
	}
}

// runRandomStarts takes the backup of site 1 before it adds any other, and its nodes sometimes get the cluster file of that time.
// With changesMachines, machines also reboot or are replaced, and site 2 restarts too, on anything but a backup.
func runRandomStarts(t *testing.T, random *rand.Rand, hasSecondSite, changesMachines bool) {
	var firstConfig *cluster.Config
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2, ConfigureNode: func(site uint32, config *node.Config) {
		if firstConfig == nil {
			firstConfig = config.Cluster
		} else if site == 1 && random.IntN(2) == 0 {
			config.Cluster = firstConfig
		}
	}})
	shuffler, files := &diskShuffler{c, t, map[uint32][]byte{}}, &savedFiles{t: t}
	restartSite(t, c, copyToBackup)
	c.WaitUntilHealthy()
	users := []*client.Client{dialSite(t, c, 1)}
	if hasSecondSite {
		for range 3 {
			c.DeclareNode(2, false)
		}
		requireNoError(t, c.Admin.AnnounceSite(t.Context(), 1, c.GetConfig(1).GetSite(2)))
		for number := uint32(4); number <= 6; number++ {
			c.StartNode(number)
		}
		c.FoundSites(2)
		c.WaitUntilHealthy()
		users = append(users, dialSite(t, c, 2))
	}
	files.runCalls(users[0], "/first-file", time.Minute)

	for step := range 10 {
		numbers := random.Perm(3)[:1+random.IntN(3)]
		sources := []string{"", ".backup", ".current", "original", "original"}
		if changesMachines {
			sources = append(sources, "new machine", "rebooted", "rebooted")
		}
		if changesMachines && hasSecondSite && random.IntN(3) == 0 {
			sources[1] = "original"
			for position := range numbers {
				numbers[position] += 3
			}
		}
		for _, index := range numbers {
			shuffler.stopNode(uint32(index + 1))
		}
		source, isCut := sources[random.IntN(len(sources))], random.IntN(3) == 0
		c.SetSiteDown(1, isCut)
		for _, index := range numbers {
			if random.IntN(4) == 0 {
				source = sources[random.IntN(len(sources))]
			}
			t.Logf("step %d: node %d starts on %q, isCut is %t", step, index+1, source, isCut)
			if source == "rebooted" {
				requireNoError(t, rebootMachine(c.GetDataDirectory(uint32(index+1))))
			}
			if source == "original" || source == "rebooted" {
				c.StartNode(uint32(index + 1))
			} else {
				shuffler.startNode(uint32(index+1), source)
			}
			time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		}
		var calls sync.WaitGroup
		for index, user := range append(users, dialSite(t, c, 1)) {
			calls.Go(func() { files.runCalls(user, fmt.Sprintf("/file-%d-%d", step, index), 3*time.Second) })
		}
		calls.Wait()
	}

	lastNumber := uint32(3)
	if changesMachines && hasSecondSite {
		lastNumber = 6
	}
	for number := uint32(1); number <= lastNumber; number++ {
		shuffler.stopNode(number)
	}
	c.SetSiteDown(1, false) // Site 2 records copies before they serve, so stopNode cannot judge them during their admission.
	for number := uint32(1); number <= lastNumber; number++ {
		c.StartNode(number)
	}
	c.WaitUntilHealthy()
	t.Logf("%d files were saved", len(files.paths))
	for _, user := range users {
		for _, path := range files.paths {
			c.WaitUntil("a running client reads "+path, func() bool { return files.checkFile(t.Context(), user, path) == nil || t.Failed() })
		}
	}
}

// Site 2 may have recorded the copies although no witness file has. They are then the only disks that it accepts.
func TestCopiesThatStopDuringTheirAdmissionServeAgain(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *diskSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{SiteCount: 2, ShardCount: 2})
			shuffler, files, user := &diskShuffler{c, t, map[uint32][]byte{}}, &savedFiles{t: t}, dialSite(t, c, 1)
			files.runCalls(user, "/file", time.Minute)
			c.StopNode(2)
			c.StopNode(3)
			c.SetSiteDown(1, true)
			shuffler.startNode(2, ".current")
			shuffler.startNode(3, ".current")
			time.Sleep(3 * time.Second)
			c.SetSiteDown(1, false)
			time.Sleep(time.Duration(rand.New(rand.NewPCG(seed, 2)).IntN(250)) * time.Millisecond)
			for _, control := range []func(uint32){c.StopNode, c.StartNode} {
				for number := uint32(1); number <= 3; number++ {
					control(number)
				}
			}
			c.WaitUntilHealthy()
			c.WaitUntil("the file is read", func() bool { return files.checkFile(t.Context(), user, "/file") == nil || t.Failed() })
		})
	}
}

// Node 1 stays admitted until it has agreed with a majority of copies, but their leader's update can arrive before that.
func TestAdmittedNodeAnnouncesNoRunOfUnadmittedCopies(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 2})
	files, user := &savedFiles{t: t}, dialSite(t, c, 1)
	files.runCalls(user, "/file", time.Minute)
	c.WaitUntil("node 1 applies the update of node 2", func() bool { return c.GetNode(1).ApplyRunOfCopy(2) })
	time.Sleep(time.Second) // An announcement reaches the client.
	restartSite(t, c, keepDisk)
	c.WaitUntil("a running client saves a file", func() bool { return user.WriteFile(t.Context(), "/next", nil, 0o644) == nil })
}
