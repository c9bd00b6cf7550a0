package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/base/simhook"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const (
	// lockTimeout lets the processes of a killed supervisor finish exiting.
	lockTimeout    = 3 * time.Second
	startupTimeout = 3 * time.Minute
	// nodeThreadFactor is how many times all nodes together may oversubscribe the cores, and also the
	// number of threads that any node may use.
	nodeThreadFactor = 4
	// totalThreadCount limits the threads of a cluster with far more nodes than cores. A node's further
	// threads would find no free core, and waking them is a third of its idle cost. See journal/idle-cost.md.
	totalThreadCount = 256
)

// The supervisor reads a Topology as JSON from its standard input and writes a startupReport to its
// standard output. It stops when its input ends, unless the launcher sent detachMessage first.
const detachMessage = "detach"

type startupReport struct {
	// Error is empty if the mounts work.
	Error string
}

// supervisor owns the processes and the network of a running simulation.
type supervisor struct {
	directory  Directory
	topology   *Topology
	executable string
	lock       *os.File
	listener   net.Listener
	network    *network
	// processes is ordered by site and does not change after defineProcesses.
	processes []*process
	// removedSites are those of the administrator's cluster file. Their processes start only on request.
	removedSites []cluster.Site
	// previousSites are all sites of the administrator's cluster file, as loadMembership has found it.
	previousSites []cluster.Site
	// generation is that of the administrator's cluster file.
	generation string
	// shutdownMutex is held for reading by each action on a process, and for writing by shutdown.
	shutdownMutex sync.RWMutex
}

// Supervise is the body of the supervisor process that Start launches. It returns after it has
// stopped the simulation, when ctx or its input ends.
func Supervise(ctx context.Context, directory Directory, input io.Reader, output io.Writer) error {
	// Neither a repeated signal nor a closed output may interrupt the shutdown. signal.Ignore would
	// pass the disposition on to the children.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)

	s := &supervisor{directory: directory}
	decoder := json.NewDecoder(input)
	if err := decoder.Decode(&s.topology); err != nil {
		return fmt.Errorf("read the topology from standard input: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		var message string
		if decoder.Decode(&message) != nil || message != detachMessage {
			cancel()
		}
	}()

	var report startupReport
	startupErr := s.startCluster(ctx)
	if startupErr != nil {
		report.Error = startupErr.Error()
	}
	err := errors.Join(startupErr, json.NewEncoder(output).Encode(report))
	if err == nil {
		slog.Info("simulation is running", "cluster", s.topology.describeStorage())
		go serveControl(ctx, s)
		<-ctx.Done()
	}
	return errors.Join(err, s.stopCluster())
}

func (s *supervisor) startCluster(ctx context.Context) (err error) {
	if err := s.claimDirectory(ctx); err != nil {
		return err
	}
	if s.executable, err = os.Executable(); err != nil {
		return err
	}
	if s.network, err = newNetwork(s.topology); err != nil {
		return err
	}
	s.defineProcesses()
	if _, err := s.loadMembership(); err != nil {
		return err
	}
	if err := s.writeProcessFiles(); err != nil {
		return err
	}
	return s.startMembers(ctx, s.getMembers(KindNode), s.getMembers(KindMount))
}

// startMembers starts the mounts last, so that a node's failure is reported as such.
func (s *supervisor) startMembers(ctx context.Context, nodes, mounts []*process) error {
	if err := s.startProcesses(ctx, nodes, checkStarted); err != nil {
		return err
	}
	hasOutdatedSite, err := s.waitForAdmission(ctx)
	if err != nil {
		return err
	}
	if hasOutdatedSite {
		return s.startProcesses(ctx, mounts, checkStarted)
	}
	return s.startProcesses(ctx, mounts, func(mount *process) error {
		if err := checkReadable(mount); len(s.removedSites) == 0 || !errors.Is(err, syscall.EHOSTUNREACH) {
			return err
		}
		return nil // The root may be lost, and its repair needs a mount.
	})
}

// claimDirectory takes the lock, which it keeps until the process exits, and removes the mounts of
// a simulation that was killed.
func (s *supervisor) claimDirectory(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, lockTimeout,
		fmt.Errorf("a simulation is already running in %q: stop it with \"roamfs sim down\", or use another --dir", s.directory))
	defer cancel()
	if s.lock, err = s.directory.acquireLock(ctx, func() {}); err != nil {
		return err
	}
	if s.listener, err = s.directory.listenForControl(); err != nil {
		return err
	}
	if err := DetachMounts(s.directory.GetMountPath("")); err != nil {
		return err
	}
	return s.directory.saveTopology(s.topology)
}

func (s *supervisor) startProcesses(ctx context.Context, processes []*process, probe func(*process) error) error {
	ctx, cancel := context.WithTimeout(ctx, startupTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range processes {
		group.Go(func() error {
			if err := p.startRun(s.buildCommand(p)); err != nil {
				return err
			}
			return p.waitUntilReady(ctx, probe)
		})
	}
	return group.Wait()
}

func (s *supervisor) buildCommand(p *process) *exec.Cmd {
	command := exec.Command(s.executable, p.getArguments(s.topology)...)
	command.ExtraFiles = []*os.File{s.lock}
	command.Env = append(os.Environ(), simhook.WallOffset.Variable+"="+p.getClockPath(), simhook.SyncDelay.Variable+"="+p.getSyncDelayPath())
	if p.kind == KindNode {
		// Hundreds of Go runtimes that each assume the whole machine waste memory and spin. A
		// GOMAXPROCS in the user's environment comes later and so takes precedence.
		threadCount := getNodeThreadCount(runtime.GOMAXPROCS(0), len(s.getProcesses(KindNode)))
		command.Env = append([]string{fmt.Sprintf("GOMAXPROCS=%d", threadCount)}, command.Env...)
	}
	return command
}

func getNodeThreadCount(coreCount, nodeCount int) int {
	share := max(totalThreadCount, nodeThreadFactor*coreCount) / nodeCount
	return min(coreCount, nodeThreadFactor*max(1, coreCount/nodeCount), max(1, share))
}

// checkStarted succeeds once a node listens or a mount is mounted.
func checkStarted(p *process) error {
	if p.kind == KindMount {
		return checkMounted(p.getPath())
	}
	connection, err := net.Dial("tcp", p.address)
	if err != nil {
		return err
	}
	return connection.Close()
}

// checkReadable succeeds once a mount has reached the owner of the root directory.
func checkReadable(mount *process) error {
	if err := checkStarted(mount); err != nil {
		return err
	}
	_, err := os.ReadDir(mount.getPath())
	return err
}

// stopCluster first ends all faults and stops the mounts, so that they can save what they buffer.
func (s *supervisor) stopCluster() error {
	if s.network == nil {
		return nil
	}
	defer s.network.closeSockets()
	s.shutdownMutex.Lock()
	defer s.shutdownMutex.Unlock()
	s.healNetwork()
	for _, p := range s.processes {
		if run := p.getLiveRun(); run != nil {
			run.resumeProcess()
		}
	}
	terminateProcesses(s.getProcesses(KindMount))
	terminateProcesses(s.getProcesses(KindNode))
	return DetachMounts(s.directory.GetMountPath(""))
}

func terminateProcesses(processes []*process) {
	var group sync.WaitGroup
	for _, p := range processes {
		if run := p.getLiveRun(); run != nil {
			group.Go(run.terminateProcess)
		}
	}
	group.Wait()
}

func (s *supervisor) healNetwork() {
	for _, link := range s.network.links {
		link.SetDown(false)
	}
	for _, p := range s.processes {
		p.isolation.SetClosed(false)
	}
}

func (s *supervisor) getProcesses(kind ProcessKind) []*process {
	return slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.kind != kind })
}
