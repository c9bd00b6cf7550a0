package test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/test/harness"
)

var deadlineSeed = flag.Uint64("deadline-seed", 1, "the seed of the calls and their deadlines")

// directoryState has the content of each of the names of one client. An existing file's begins with "=".
type directoryState [3]string

// deadlineClient reuses a few names, and keeps each state that its calls so far permit.
type deadlineClient struct {
	*client.Client
	directory string
	random    *rand.Rand
	states    map[directoryState]bool
	record    []string
	// unknownCount is the number of calls without a result.
	unknownCount int
	// replacementCounts counts the renames whose source and target have existed for certain, by whether they had no result.
	replacementCounts map[bool]int
}

func (user *deadlineClient) getPath(index int) string { return fmt.Sprint(user.directory, "/", index) }

// recordCall applies one call to the states. step returns the state after the call, and its error.
// A call whose deadline has passed may or may not have taken effect, but it must not do so later.
func (user *deadlineClient) recordCall(description string, err error, step func(directoryState) (directoryState, error)) error {
	user.record = append(user.record, fmt.Sprint(description, ": ", err))
	isUnknown := errors.Is(err, context.DeadlineExceeded)
	next := map[directoryState]bool{}
	for state := range user.states {
		changed, expected := step(state)
		if isUnknown {
			next[state], next[changed] = true, true
		} else if errors.Is(err, expected) {
			next[changed] = true
		}
	}
	if isUnknown {
		user.unknownCount++
	}
	if len(next) == 0 {
		return fmt.Errorf("%s: none of %q explains the last of\n%s", user.directory, slices.Collect(maps.Keys(user.states)), strings.Join(user.record[max(0, len(user.record)-12):], "\n"))
	}
	user.states = next
	return nil
}

var errOtherContent = errors.New("the file has other content")

func (user *deadlineClient) recordRead(index int, content []byte, err error) error {
	return user.recordCall(fmt.Sprintf("read %d %q", index, content), err, func(state directoryState) (directoryState, error) {
		switch state[index] {
		case "":
			return state, fs.ErrNotExist
		case "=" + string(content):
			return state, nil
		}
		return state, errOtherContent
	})
}

func (user *deadlineClient) runRandomCall(ctx context.Context) error {
	if user.random.IntN(2) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(user.random.Int64N(int64(time.Millisecond)<<user.random.IntN(7))))
		defer cancel()
	}
	index := user.random.IntN(len(directoryState{}))
	switch target := (index + 1 + user.random.IntN(2)) % len(directoryState{}); user.random.IntN(5) {
	case 0, 1:
		content := fmt.Sprint("save ", len(user.record))
		return user.recordCall(fmt.Sprint("write ", index), user.WriteFile(ctx, user.getPath(index), []byte(content), 0o644), func(state directoryState) (directoryState, error) {
			state[index] = "=" + content
			return state, nil
		})
	case 2:
		return user.recordCall(fmt.Sprint("remove ", index), user.Remove(ctx, user.getPath(index)), func(state directoryState) (directoryState, error) {
			if state[index] == "" {
				return state, fs.ErrNotExist
			}
			state[index] = ""
			return state, nil
		})
	case 3:
		err := user.Rename(ctx, user.getPath(index), user.getPath(target))
		if !slices.ContainsFunc(slices.Collect(maps.Keys(user.states)), func(state directoryState) bool { return state[index] == "" || state[target] == "" }) {
			user.replacementCounts[errors.Is(err, context.DeadlineExceeded)]++
		}
		return user.recordCall(fmt.Sprint("rename ", index, target), err, func(state directoryState) (directoryState, error) {
			if state[index] == "" {
				return state, fs.ErrNotExist
			}
			state[index], state[target] = "", state[index]
			return state, nil
		})
	}
	content, err := user.ReadFile(ctx, user.getPath(index))
	return user.recordRead(index, content, err)
}

func TestCallsWithDeadlinesNeverTakeEffectLate(t *testing.T) {
	topology := buildTopology(2, 1)
	topology.SetRTT(20 * time.Millisecond)
	cluster := harness.StartCluster(t, topology)
	harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", "shot"), 0o777))
	cluster.RunCommand("hold", cluster.GetPath("vancouver-1", "shot"), "--at", "vancouver")
	sites := cluster.ReadStatus().Sites
	users, isDone := make([]*deadlineClient, 8), make(chan struct{})
	var group errgroup.Group
	for index := range users {
		mount := sites[index%len(sites)].Mounts[0]
		dialled, err := client.Dial(client.Config{ClusterFile: mount.ClusterPath, CertificateFile: mount.CertificatePath}, client.Options{})
		harness.RequireNoError(t, err)
		user := &deadlineClient{Client: dialled, directory: fmt.Sprint("shot/", index), random: rand.New(rand.NewPCG(*deadlineSeed, uint64(index))), states: map[directoryState]bool{{}: true}, replacementCounts: map[bool]int{}}
		users[index] = user
		harness.RequireNoError(t, user.Mkdir(t.Context(), user.directory, 0o755))
		group.Go(func() (err error) {
			for err == nil {
				select {
				case <-isDone:
					return user.Close(t.Context())
				default:
					err = user.runRandomCall(t.Context())
				}
			}
			return err
		})
	}
	// Each node is paused once, and so each gateway. It delivers the requests that it held when it resumes.
	for _, node := range slices.Concat(sites[0].Nodes, sites[1].Nodes) {
		time.Sleep(2 * time.Second)
		cluster.RunSimCommand("node", "pause", node.ID)
		time.Sleep(2 * time.Second)
		cluster.RunSimCommand("node", "resume", node.ID)
	}
	time.Sleep(2 * time.Second)
	close(isDone)
	harness.RequireNoError(t, group.Wait())
	var replacementCount, unknownReplacementCount int
	for _, user := range users {
		replacementCount += user.replacementCounts[false]
		unknownReplacementCount += user.replacementCounts[true]
		t.Logf("%s: %d calls, %d without a result", user.directory, len(user.record), user.unknownCount)
		if user.unknownCount == 0 || user.unknownCount == len(user.record) {
			t.Errorf("%s needs calls with and without a result", user.directory)
		}
		for index := range len(directoryState{}) {
			content, err := os.ReadFile(cluster.GetPath("vancouver-1", user.getPath(index)))
			harness.RequireNoError(t, user.recordRead(index, content, err))
		}
	}
	t.Logf("renames onto an existing file: %d with a result, %d without", replacementCount, unknownReplacementCount)
	if replacementCount == 0 || unknownReplacementCount == 0 {
		t.Error("the history needs both kinds")
	}
}
