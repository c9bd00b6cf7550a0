package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/rpc"
	"net/rpc/jsonrpc"
	"slices"
	"time"
)

const controlServiceName = "Control"

// Action is something done to one process.
type Action string

// The actions on a process.
const (
	// ActionKill sends SIGKILL. A killed mount stays mounted, and fails every call, until it starts.
	ActionKill   Action = "kill"
	ActionStart  Action = "start"
	ActionPause  Action = "pause"
	ActionResume Action = "resume"
	// ActionWipe empties the data directory of a node that is down.
	ActionWipe Action = "wipe"
	// ActionIsolate cuts a process off from all others until ActionReconnect or a heal of the network.
	ActionIsolate   Action = "isolate"
	ActionReconnect Action = "reconnect"
)

// ProcessRequest is the argument of the ControlProcess call.
type ProcessRequest struct {
	Kind   ProcessKind
	ID     string
	Action Action
}

// ClockRequest is the argument of the SetClockOffset call.
type ClockRequest struct {
	Kind   ProcessKind
	ID     string
	Offset time.Duration
}

// LinkChange changes the link between the sites A and B. A nil field is unchanged.
type LinkChange struct {
	LinkTopology
	IsDown *bool
	// IsOneWay applies IsDown only to the direction from A to B.
	IsOneWay bool
}

// controlService implements the methods of Simulation in the supervisor, with net/rpc signatures.
type controlService struct {
	*supervisor
	// ctx ends when the shutdown begins.
	ctx context.Context
}

func serveControl(ctx context.Context, s *supervisor) {
	server := rpc.NewServer()
	if err := server.RegisterName(controlServiceName, controlService{s, ctx}); err != nil {
		panic(err) // Only a method with the wrong signature causes this.
	}
	for ctx.Err() == nil {
		connection, err := s.listener.Accept()
		if err != nil {
			slog.Error("cannot accept a control connection", "error", err)
			time.Sleep(time.Second)
			continue
		}
		go server.ServeCodec(jsonrpc.NewServerCodec(connection))
	}
}

func (c controlService) GetStatus(_ struct{}, status *Status) error {
	*status = c.buildStatus()
	return nil
}

func (c controlService) ChangeLink(change LinkChange, _ *struct{}) error {
	if err := c.topology.checkLink("", change.LinkTopology); err != nil {
		return err
	}
	link := c.network.getLink(change.A, change.B)
	change.applyShape(link.Link)
	if change.IsDown != nil {
		outbound, inbound := link.getDirections(change.A)
		outbound.SetDown(*change.IsDown)
		if !change.IsOneWay {
			inbound.SetDown(*change.IsDown)
		}
	}
	slog.Info("changed link", "link", link.getStatus())
	return nil
}

func (c controlService) PartitionSites(groups [][]string, _ *struct{}) error {
	groupIndexes := map[string]int{}
	for index, group := range groups {
		for _, site := range group {
			if err := c.topology.checkSiteName(fmt.Sprintf("group %d", index+1), site); err != nil {
				return err
			}
			if _, ok := groupIndexes[site]; ok {
				return fmt.Errorf("site %q is listed twice", site)
			}
			groupIndexes[site] = index
		}
	}
	for _, link := range c.network.links {
		groupA, isListedA := groupIndexes[link.a]
		groupB, isListedB := groupIndexes[link.b]
		if isListedA && isListedB && groupA != groupB {
			link.SetDown(true)
		}
	}
	slog.Info("partitioned sites", "groups", groups)
	return nil
}

func (c controlService) HealNetwork(_ struct{}, _ *struct{}) error {
	c.healNetwork()
	slog.Info("healed network")
	return nil
}

func (c controlService) findProcess(kind ProcessKind, idOrPath string) (*process, error) {
	processes := c.getProcesses(kind)
	index := slices.IndexFunc(processes, func(p *process) bool { return p.id == idOrPath || p.getPath() == idOrPath })
	if index < 0 {
		return nil, fmt.Errorf("unknown %s %q: \"roamfs sim status\" lists them", kind, idOrPath)
	}
	return processes[index], nil
}

func (c controlService) SetClockOffset(request ClockRequest, _ *struct{}) error {
	p, err := c.findProcess(request.Kind, request.ID)
	if err != nil {
		return err
	}
	p.clockOffsetNs.Store(int64(request.Offset))
	slog.Info("set clock offset", "process", p.String(), "offset", request.Offset)
	return nil
}

func (c controlService) ControlProcess(request ProcessRequest, _ *struct{}) error {
	p, err := c.findProcess(request.Kind, request.ID)
	if err != nil {
		return err
	}
	c.shutdownMutex.RLock()
	defer c.shutdownMutex.RUnlock()
	p.actionMutex.Lock()
	defer p.actionMutex.Unlock()
	if c.ctx.Err() != nil {
		return errors.New("the simulation is stopping")
	}
	slog.Info("applying action", "process", p.String(), "action", request.Action)
	if err := c.applyAction(p, request.Action); err != nil {
		return fmt.Errorf("cannot %s %s: %w", request.Action, p, err)
	}
	return nil
}

func (c controlService) applyAction(p *process, action Action) error {
	run := p.getLiveRun()
	switch {
	case action == ActionIsolate:
		return c.isolateProcess(p)
	case action == ActionReconnect:
		p.isolation.SetClosed(false)
		return nil
	case action == ActionStart && run == nil:
		return c.startProcesses(c.ctx, []*process{p}, checkStarted)
	case action == ActionWipe && run == nil && p.kind == KindNode:
		return p.wipeDisk()
	case action == ActionKill && run != nil:
		return run.killProcess()
	case action == ActionPause && run != nil:
		return run.pauseProcess()
	case action == ActionResume && run != nil:
		run.resumeProcess()
		return nil
	}
	return fmt.Errorf("it is %s", p.getStatus().State)
}

func (c controlService) isolateProcess(p *process) error {
	if !c.topology.HasLANFaults {
		return errors.New("the simulation must be started with \"roamfs sim up --lan-faults\"")
	}
	p.isolation.SetClosed(true)
	return nil
}
