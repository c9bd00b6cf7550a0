package sim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// Slowdown makes one node slow. The zero value ends that. It outlasts restarts of the node.
type Slowdown struct {
	// DiskDelay is added to each sync.
	DiskDelay time.Duration
	// NetworkDelay is added to everything that the node sends. It needs Topology.HasLANFaults.
	NetworkDelay time.Duration
	// The process is stopped for StopDuration and runs for RunDuration, in turns.
	StopDuration, RunDuration time.Duration
}

// SlowdownRequest is the argument of the SetSlowdown call.
type SlowdownRequest struct {
	ID string
	Slowdown
}

// SetSlowdown replaces the slowdown of the node with the given ID.
func (s *Simulation) SetSlowdown(id string, slowdown Slowdown) error {
	return s.callSupervisor("SetSlowdown", SlowdownRequest{ID: id, Slowdown: slowdown}, nil)
}

func (c controlService) SetSlowdown(request SlowdownRequest, _ *struct{}) error {
	p, err := c.findProcess(KindNode, request.ID)
	switch slowdown := request.Slowdown; {
	case err != nil:
		return err
	case min(slowdown.DiskDelay, slowdown.NetworkDelay, slowdown.StopDuration) < 0 || slowdown.StopDuration > 0 && slowdown.RunDuration <= 0:
		return fmt.Errorf("invalid slowdown %+v: no duration may be negative, and a stop needs a run duration", slowdown)
	case slowdown.NetworkDelay > 0 && !c.topology.HasLANFaults:
		return errors.New("a network delay needs \"roamfs sim up --lan-faults\"")
	}
	p.actionMutex.Lock()
	defer p.actionMutex.Unlock()
	p.syncDelayNs.Store(int64(request.DiskDelay))
	p.sendDelayNs.Store(int64(request.NetworkDelay))
	if p.endStarvation != nil {
		p.endStarvation()
		p.endStarvation = nil
	}
	if request.StopDuration > 0 {
		ctx, cancel := context.WithCancel(c.ctx)
		done := make(chan struct{})
		p.endStarvation = func() { cancel(); <-done }
		go func() {
			defer close(done)
			p.runStarvation(ctx, request.Slowdown)
		}()
	}
	slog.Info("set slowdown", "process", p.String(), "slowdown", request.Slowdown)
	return nil
}

// runStarvation stops and continues the process until ctx ends. It leaves a paused process stopped.
func (p *process) runStarvation(ctx context.Context, slowdown Slowdown) {
	sendSignal := func(signal syscall.Signal) {
		if run := p.getLiveRun(); run != nil && !run.isPaused.Load() {
			run.sendSignal(signal)
		}
	}
	for ctx.Err() == nil {
		sendSignal(syscall.SIGSTOP)
		_ = clock.SleepFor(ctx, slowdown.StopDuration) // The loop examines ctx.
		sendSignal(syscall.SIGCONT)
		_ = clock.SleepFor(ctx, slowdown.RunDuration)
	}
}
