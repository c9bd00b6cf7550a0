// Package workload runs clients that use a file system and record everything they do.
//
// A run has three phases. One process prepares the files, then any number of processes at all sites
// load them, and after all faults have ended each of them reads the final state. Clients form
// groups that share files. More clients call for more groups, because the cost of checking a file
// grows exponentially with the number of concurrent calls on it.
//
// Invariants:
//   - The workload judges nothing. It records each result and continues.
//   - No call is retried within an operation, so the record shows every error an application sees.
package workload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// The phases of a run.
const (
	PhasePrepare = "prepare"
	PhaseLoad    = "load"
	PhaseFinal   = "final"
)

// DefaultDirectory is the usual value of Options.Directory.
const DefaultDirectory = "promises"

// Options configures one phase in one process.
type Options struct {
	Phase string
	// Profile selects the clients of the phase load.
	Profile string
	// Directory, Sites and GroupCount must be the same in all processes of a run.
	Directory  string
	Sites      []string
	GroupCount int
	// Site is the site of this process.
	Site string
	// FirstClient is the number of this process's first client. The numbers of all processes and
	// phases of a run must differ and be below 1<<30. A client's group is its number modulo GroupCount.
	FirstClient uint32
	Seed        uint64
	// ThinkTime is the mean pause of a client between two steps.
	ThinkTime time.Duration
	// MoveInterval is the mean pause of a client between two moves.
	MoveInterval time.Duration
}

// Target is the mount of one client.
type Target struct {
	FileSystem
	// Name is the mount's name in the history.
	Name string
	// IsGoClient states that there is no lock but flock.
	IsGoClient bool
	// HasCachedReads states that read(2) may use the page cache. Otherwise every read must be atomic.
	HasCachedReads bool
}

// Run runs one client per target. The load of ProfileGeneral adds a saver and a client of attributes
// on the first target. A load lasts until ctx ends and the calls in progress have returned.
func Run(ctx context.Context, options *Options, targets []Target, recorder *history.Recorder) error {
	runPhase, isKnown := map[string]func(*client, context.Context) error{
		PhasePrepare: (*client).prepareAreas, PhaseLoad: (*client).runLoad, PhaseFinal: (*client).readFinalState,
	}[options.Phase]
	switch {
	case !isKnown:
		return fmt.Errorf("phase must be %s, %s or %s, not %q", PhasePrepare, PhaseLoad, PhaseFinal, options.Phase)
	case options.Profile == ProfileMappings && (len(targets) != 1 || targets[0].IsGoClient):
		return fmt.Errorf("the profile %s needs a mount and one client, not %d", ProfileMappings, len(targets))
	case !slices.Contains(options.Sites, options.Site):
		return fmt.Errorf("site %q is not one of the sites %v", options.Site, options.Sites)
	case options.GroupCount < 1 || len(targets) < 1:
		return fmt.Errorf("the group count %d and the client count %d must be positive", options.GroupCount, len(targets))
	case options.Phase == PhasePrepare && len(targets) != options.GroupCount:
		return fmt.Errorf("the phase %s needs one client per group: %d, not %d", PhasePrepare, options.GroupCount, len(targets))
	}
	if err := CheckProfileNames([]string{options.Profile}); err != nil {
		return err
	}
	var group errgroup.Group
	for index, target := range targets {
		group.Go(func() error {
			c := newClient(options, options.FirstClient+uint32(index), target, recorder)
			c.isAloneInGroup = len(targets) <= options.GroupCount
			return runPhase(c, ctx)
		})
	}
	runExtraClients(ctx, options, targets, recorder)
	return group.Wait()
}

// runExtraClients runs the saver and the clients of attributes, which share the targets of others.
func runExtraClients(ctx context.Context, options *Options, targets []Target, recorder *history.Recorder) {
	newExtraClient := func(index int, numberFlag uint32) *client {
		return newClient(options, (options.FirstClient+uint32(index))|numberFlag, targets[index], recorder)
	}
	var group sync.WaitGroup
	switch {
	case options.Phase == PhaseLoad && options.Profile == ProfileGeneral:
		group.Go(func() { newExtraClient(0, saverNumberFlag).runSaver(ctx) })
		group.Go(func() { newExtraClient(0, attributeNumberFlag).runAttributeLoad(ctx) })
	case options.Phase == PhaseFinal:
		for index := range targets {
			group.Go(newExtraClient(index, attributeNumberFlag).readFinalAttributes)
		}
	}
	group.Wait()
}

// client is one thread of an application.
type client struct {
	Target
	options  *Options
	recorder *history.Recorder
	layout   *layout
	random   *rand.Rand

	number, sequence uint32
	// isAloneInGroup states that no other client of this process uses the same files.
	isAloneInGroup bool
	// handles are the descriptors that stay open between steps.
	handles map[handleKey]*handle
	// retryTimes has, for each object whose mutation failed, when to try the next. A failed mutation
	// may or may not have happened, and each doubles the cost of the check.
	retryTimes map[*object]time.Time
	// lastPositions is where this client last found each ClassName, and the size of each ClassLog.
	lastPositions map[*object]int64
	// lastErr is the error of the last operation that had no result.
	lastErr error
}

func newClient(options *Options, number uint32, target Target, recorder *history.Recorder) *client {
	return &client{
		Target: target, options: options, recorder: recorder, number: number,
		layout:  buildLayout(options.Directory, options.Sites, int(number)%options.GroupCount),
		random:  rand.New(rand.NewPCG(options.Seed, uint64(number))),
		handles: map[handleKey]*handle{}, retryTimes: map[*object]time.Time{}, lastPositions: map[*object]int64{},
	}
}

// runOperation records an operation of one call, which stores its results in operation. It reports
// whether the call succeeded.
func (c *client) runOperation(target *object, operation *history.Operation, call func() error) bool {
	return c.runCalls(target, operation, func(runCall callRunner) error { return runCall(call) })
}

// callRunner makes one call of an operation, and measures its duration.
type callRunner func(call func() error) error

// runCalls is runOperation for an operation of several calls. body returns at its first error.
func (c *client) runCalls(target *object, operation *history.Operation, body func(callRunner) error) bool {
	c.sequence++
	operation.ID, operation.Mount, operation.Site = history.NewID(c.number, c.sequence), c.Name, c.options.Site
	operation.Object, operation.IsFinal, operation.CallNs = target.Object, c.options.Phase == PhaseFinal, history.GetTimeNs()
	c.recorder.RecordOperation(operation)
	err := body(func(call func() error) error {
		startNs := history.GetTimeNs()
		err := call()
		operation.ReturnNs = history.GetTimeNs()
		if duration := time.Duration(operation.ReturnNs - startNs); err != nil || duration > operation.LongestCall {
			operation.LongestCall = duration
		}
		return err
	})
	if err != nil {
		operation.Errno, operation.Error = syscall.EPROTO, err.Error() // No rule accepts EPROTO.
		errors.As(err, &operation.Errno)
	}
	c.recorder.RecordOperation(operation)
	if !operation.HasResult() {
		c.lastErr = err
		if operation.Kind.IsMutation() || operation.Kind == history.KindSync {
			c.retryTimes[target] = time.Now().Add(failureBackoff)
		}
	}
	return err == nil
}

// prepareAreas creates the objects of the client's group.
func (c *client) prepareAreas(ctx context.Context) error {
	if err := c.MakeDirectory(c.options.Directory); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	if err := c.MakeDirectory(path.Dir(c.layout.shared.path)); err != nil {
		return err
	}
	for _, a := range c.layout.all {
		for _, subdirectory := range slices.Concat([]string{"", siblingDirectory}, subdirectories) {
			if err := c.MakeDirectory(path.Join(a.path, subdirectory)); err != nil {
				return err
			}
		}
		for _, o := range a.listObjects() {
			c.prepareObject(o)
		}
		if err := c.prepareAttributes(a); err != nil {
			return err
		}
	}
	if err := c.prepareTrees(); err != nil {
		return err
	}
	var holds errgroup.Group
	for site, a := range c.layout.held {
		holds.Go(func() error { return c.HoldTree(ctx, a.path, site) })
	}
	return errors.Join(c.lastErr, holds.Wait())
}

func (c *client) prepareObject(o *object) {
	switch o.Class {
	case history.ClassName:
		c.createName(o)
	case history.ClassSave:
		c.replaceFile(o, 1)
	default:
		if h := c.openHandle(o, os.O_WRONLY|os.O_CREATE|os.O_EXCL); h != nil {
			if o.hasFixedSize {
				c.truncateHandle(h, o.maxBlocks)
			}
			c.closeHandle(h)
		}
	}
}

// readFinalState reads every object of the client's group, except the attributes.
func (c *client) readFinalState(context.Context) error {
	for _, a := range c.layout.all {
		for _, o := range a.listObjects() {
			switch o.Class {
			case history.ClassName:
				for position := range o.positions {
					c.lookUpName(o, position)
					c.listName(o, position)
				}
			case history.ClassLock:
				c.takeFinalLock(o)
			case history.ClassSlots:
				c.readSlots(o, history.MethodPlain)
			case history.ClassCounter:
				c.takeFinalLock(o)
				c.loadFile(o)
			default:
				c.statPath(o)
				c.loadFile(o)
			}
		}
	}
	c.readFinalTrees()
	c.closeHandles()
	return nil
}
