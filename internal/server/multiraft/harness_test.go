package multiraft

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/kv"
)

// testSite is a site of hosts in one process, with real files and an in-memory network.
type testSite struct {
	test      testing.TB
	directory string
	nodes     []uint32
	groups    []InitialGroup
	running   []atomic.Pointer[testNode] // by node number
	// stalledNode answers no snapshot offer, and fullNode has no space for one.
	stalledNode, fullNode atomic.Uint32
}

type testNode struct {
	site         *testSite
	number       uint32
	host         *Host
	applications sync.Map // group number to *testApplication
	lanes        [2]chan testMessage
	stopped      chan struct{}
}

type testMessage struct {
	sender  uint32
	payload []byte
}

// startSite starts nodeCount nodes. The groups are on the first three.
func startSite(test testing.TB, nodeCount, groupCount uint32) *testSite {
	site := &testSite{test: test, directory: test.TempDir(), running: make([]atomic.Pointer[testNode], nodeCount+1)}
	for index := range nodeCount {
		site.nodes = append(site.nodes, index+1)
	}
	replicaCount := min(nodeCount, 3)
	for number := range groupCount {
		group := InitialGroup{Number: number}
		for index := range replicaCount {
			group.Nodes = append(group.Nodes, (number+index)%replicaCount+1)
		}
		site.groups = append(site.groups, group)
	}
	test.Cleanup(func() { site.stopNodes(site.nodes...) })
	site.startNodes(site.nodes...)
	return site
}

func (site *testSite) getDirectory(number uint32) string {
	return filepath.Join(site.directory, fmt.Sprint(number))
}

func (site *testSite) startNodes(numbers ...uint32) {
	for _, number := range numbers {
		node := &testNode{site: site, number: number, stopped: make(chan struct{})}
		var err error
		node.host, err = Open(Config{
			Node: number, Directory: site.getDirectory(number), Peers: site.nodes, InitialGroups: site.groups,
			Network: node, NewApplication: node.startApplication, HasSpace: func() bool { return site.fullNode.Load() != number },
			Logger: slog.New(slog.NewTextHandler(site.test.Output(), nil)).With("node", number),
		})
		if err != nil {
			site.test.Fatal(err)
		}
		for lane := range node.lanes {
			node.lanes[lane] = make(chan testMessage, 1<<14)
			go node.receiveMessages(node.lanes[lane])
		}
		site.running[number].Store(node)
	}
}

func (site *testSite) stopNodes(numbers ...uint32) {
	for _, number := range numbers {
		if node := site.running[number].Swap(nil); node != nil {
			if err := node.host.Close(); err != nil {
				site.test.Error(err)
			}
			close(node.stopped)
		}
	}
}

func (node *testNode) receiveMessages(lane chan testMessage) {
	for {
		select {
		case message := <-lane:
			if err := node.host.Receive(message.sender, message.payload); err != nil {
				node.site.test.Error(err)
			}
		case <-node.stopped:
			return
		}
	}
}

func (node *testNode) Send(number uint32, lane Lane, payload []byte) {
	if target := node.site.running[number].Load(); target != nil {
		select {
		case target.lanes[lane] <- testMessage{node.number, payload}:
		default:
		}
	}
}

func (node *testNode) Call(ctx context.Context, number uint32, request []byte) ([]byte, error) {
	target := node.site.running[number].Load()
	if target == nil {
		return nil, errors.New("the node is stopped")
	}
	if node.site.stalledNode.Load() == number {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return target.host.ServeSnapshot(ctx, node.number, request)
}

// testApplication stores each command under its first keyLength bytes.
type testApplication struct {
	group      *Group
	functions  chan func()
	leaderTerm atomic.Uint64 // 0 unless it leads
}

const keyLength = 8

func buildCommand(key uint64, size int) []byte {
	command := make([]byte, max(size, keyLength))
	binary.BigEndian.PutUint64(command, key)
	return command
}

func (node *testNode) startApplication(group *Group) Application {
	application := &testApplication{group: group, functions: make(chan func(), 1<<14)}
	node.applications.Store(group.GetNumber(), application)
	go func() {
		for {
			select {
			case function := <-application.functions:
				function()
			case <-node.stopped:
				return
			}
		}
	}()
	return application
}

func (application *testApplication) Post(function func()) { application.functions <- function }

func (application *testApplication) Reload() {}

func (application *testApplication) Apply(store kv.Store, index uint64, command []byte) any {
	store.Set(command[:keyLength], command[keyLength:])
	return index
}

func (application *testApplication) SetLeadership(term uint64, isLeader bool) {
	if !isLeader {
		term = 0
	}
	application.leaderTerm.Store(term)
}

func waitUntil(test testing.TB, description string, isDone func() bool) {
	test.Helper()
	for deadline := time.Now().Add(time.Minute); !isDone(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			test.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// findLeader returns nil unless a node leads group under a lease.
func (site *testSite) findLeader(group uint32) *testApplication {
	for _, number := range site.nodes {
		if node := site.running[number].Load(); node != nil {
			if stored, found := node.applications.Load(group); found && stored.(*testApplication).group.HasLeaderLease() {
				return stored.(*testApplication)
			}
		}
	}
	return nil
}

// tryCommit proposes command once and reports whether it was applied.
func (site *testSite) tryCommit(group uint32, command []byte) bool {
	leader := site.findLeader(group)
	if leader == nil {
		return false
	}
	result := make(chan error, 1)
	leader.group.Propose(leader.leaderTerm.Load(), command, func(_ any, err error) { result <- err })
	return <-result == nil
}

// commitRows commits the keys from firstKey up to endKey in every group.
func (site *testSite) commitRows(firstKey, endKey uint64, size int) {
	site.test.Helper()
	for key := firstKey; key < endKey; key++ {
		for _, group := range site.groups {
			waitUntil(site.test, "a command is committed", func() bool { return site.tryCommit(group.Number, buildCommand(key, size)) })
		}
	}
}

// waitForRows waits until node has exactly rowCount rows in every group.
func (site *testSite) waitForRows(node uint32, rowCount int) {
	site.test.Helper()
	for _, group := range site.groups {
		waitUntil(site.test, fmt.Sprintf("node %d has %d rows of group %d", node, rowCount, group.Number), func() bool {
			count := 0
			site.running[node].Load().host.ViewState(group.Number, func(rows kv.Reader) {
				rows.Scan(nil, nil, func(_, _ []byte) bool { count++; return true })
			})
			return count == rowCount
		})
	}
}

// waitForVoter waits until node is a voter of every group.
func (site *testSite) waitForVoter(node uint32) {
	site.test.Helper()
	waitUntil(site.test, fmt.Sprintf("node %d is a voter", node), func() bool {
		voterCount := 0
		for _, group := range site.running[node].Load().host.GetStatus().Groups {
			if !group.IsLearner {
				voterCount++
			}
		}
		return voterCount == len(site.groups)
	})
}
