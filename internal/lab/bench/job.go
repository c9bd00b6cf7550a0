package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

// vanishPeriod is the number of consecutive machines of which one vanishes.
const vanishPeriod = 4

// JobOptions configures one host's part of the main job. All hosts need the same values, except for FirstMachine.
type JobOptions struct {
	Scene                        LaunchScene
	ClusterFile, CertificateFile string
	// Program runs the mounts. WorkDirectory gets their mount points and logs.
	Program, WorkDirectory     string
	FirstMachine, MachineCount int
	// FirstMetricsPort, unless it is 0, is the metrics port of the host's first mount. The others follow.
	FirstMetricsPort int
	StartTime        time.Time
	// LoadCommand, unless it is empty, replaces the load of Scene. Its output must contain ExpectedOutput.
	LoadCommand, ExpectedOutput string
	// OutputDirectory exists, and is relative to the root of the file system.
	OutputDirectory string
	FrameCount      int
	FrameBytes      int64
	RenderTime      time.Duration
	HasSharedLog    bool
	HasVanishing    bool
	// KeepsMounts delays the end until the context is cancelled, so that no unmount disturbs a slower host.
	KeepsMounts bool
}

// The kinds of a jobEvent, and of the steps of a JobReport. Those from eventMount to eventTakeover are phases.
const (
	eventMount     = "mount"
	eventLoad      = "load"
	eventFirstSave = "first_save"
	eventFrames    = "frames"
	eventVanish    = "vanish"
	eventTakeover  = "takeover"

	eventFrame     = "frame"
	eventCreate    = "create"
	eventWrite     = "write"
	eventClose     = "close"
	eventRename    = "rename"
	eventLogOpen   = "log_open"
	eventLogSync   = "log_sync"
	eventSharedLog = "shared_log"
	eventEnd       = "end"
)

// jobEvent is one line of a job's record. Its times are seconds since JobOptions.StartTime.
type jobEvent struct {
	Kind    string  `json:"kind"`
	Machine int     `json:"machine"`
	Start   float64 `json:"start_s"`
	End     float64 `json:"end_s"`
	// Task is the machine to which Frame was first assigned.
	Task      int    `json:"task"`
	Frame     int    `json:"frame"`
	Error     string `json:"error,omitempty"`
	IsRefused bool   `json:"refused,omitempty"`
	// VanishKind is set in an eventVanish.
	VanishKind vanishKind `json:"vanish_kind,omitempty"`
	// CPUSeconds and Output are those of the load command. Reads has the files of a load without one.
	CPUSeconds float64        `json:"cpu_s,omitempty"`
	Output     string         `json:"output,omitempty"`
	Reads      *LatencyRecord `json:"reads,omitempty"`
	// MountCPUSeconds is the CPU time of the mount's process until the end of a phase.
	MountCPUSeconds float64 `json:"mount_cpu_s,omitempty"`
}

// jobTask is a range of frames that one thread renders in order.
type jobTask struct{ Machine, FirstFrame int }

// jobHost is the scheduler of one host's machines.
type jobHost struct {
	options  JobOptions
	machines []*jobMachine

	// mutex guards output, savedFrameCount, and the fields of the machines that readEvents changes.
	mutex           sync.Mutex
	output          *json.Encoder
	outputErr       error
	savedFrameCount int
	// halfSaved is closed when savedFrameCount, which includes failures, is half of the host's frames.
	halfSaved chan struct{}
}

func (o *JobOptions) checkOptions() error {
	if o.MachineCount < 1 || o.FrameCount < 1 || o.FrameBytes < 1 {
		return fmt.Errorf("--machines, --frames and --frame-bytes must be positive, got %d, %d and %d", o.MachineCount, o.FrameCount, o.FrameBytes)
	}
	return checkScale(o.Scene.Scale)
}

func (o *JobOptions) getSeconds(moment time.Time) float64 {
	return float64(moment.Sub(o.StartTime).Microseconds()) / 1e6
}

// RunJob runs machines that each mount, load a scene and save frames, and writes their events to record.
// It repeats no call: a failure is recorded, and the machine continues with its next step.
func RunJob(ctx context.Context, options JobOptions, record io.Writer) error {
	if err := options.checkOptions(); err != nil {
		return err
	}
	if options.StartTime.IsZero() {
		options.StartTime = time.Now()
	}
	workDirectory, err := filepath.Abs(options.WorkDirectory)
	if err != nil {
		return err
	}
	options.WorkDirectory = workDirectory
	host := &jobHost{options: options, output: json.NewEncoder(record), halfSaved: make(chan struct{})}
	sleepUntil(ctx, options.StartTime)
	var starts, ends errgroup.Group
	for index := range options.MachineCount {
		machine := host.newMachine(index)
		host.machines = append(host.machines, machine)
		starts.Go(func() error { return machine.startMachine(ctx) })
	}
	err = starts.Wait()
	if err == nil {
		err = host.superviseMachines(ctx)
	}
	if err == nil && options.KeepsMounts {
		<-ctx.Done()
	}
	for _, machine := range host.machines {
		ends.Go(machine.stopMachine)
	}
	err = errors.Join(err, ends.Wait())
	for _, machine := range host.machines {
		err = errors.Join(err, sim.DetachMounts(machine.mountPath))
	}
	host.mutex.Lock()
	defer host.mutex.Unlock()
	return errors.Join(err, host.outputErr)
}

// superviseMachines returns when the machines that have not vanished have finished all tasks.
func (h *jobHost) superviseMachines(ctx context.Context) error {
	finished, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, machine := range h.machines {
		go func() {
			if err := machine.readEvents(); err != nil {
				cancel(err)
			}
		}()
	}
	if h.options.HasVanishing {
		select {
		case <-finished.Done():
			return context.Cause(finished)
		case <-h.halfSaved:
		}
		if err := h.vanishMachines(); err != nil {
			return err
		}
	}
	for _, machine := range h.machines {
		_ = machine.input.Close() // The worker ends after its tasks. It may have been killed.
	}
	for _, machine := range h.machines {
		if machine.hasVanished {
			continue
		}
		select {
		case <-finished.Done():
			return context.Cause(finished)
		case <-machine.ended:
		}
	}
	h.recordEvent(jobEvent{Kind: eventEnd, Machine: h.options.FirstMachine, End: h.options.getSeconds(time.Now())})
	return nil
}

// vanishMachines stops a quarter of the machines at once, whatever they are doing, and gives the
// remaining frames of each to its predecessor.
func (h *jobHost) vanishMachines() error {
	for index := vanishPeriod - 1; index < len(h.machines); index += vanishPeriod {
		machine, successor := h.machines[index], h.machines[index-1]
		h.mutex.Lock()
		machine.hasVanished = true
		task := jobTask{machine.number, machine.finishedFrameCount}
		h.mutex.Unlock()
		kind := getVanishKind(machine.number)
		if err := machine.vanishMachine(kind); err != nil {
			return err
		}
		seconds := h.options.getSeconds(time.Now())
		h.recordEvent(jobEvent{Kind: eventVanish, Machine: machine.number, Start: seconds, End: seconds, Task: task.Machine, Frame: task.FirstFrame, VanishKind: kind})
		if err := json.NewEncoder(successor.input).Encode(task); err != nil {
			return err
		}
	}
	return nil
}

func (h *jobHost) recordEvent(event jobEvent) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.output.Encode(event); err != nil {
		h.outputErr = err
	}
	if event.Kind != eventFrame {
		return
	}
	h.machines[event.Task-h.options.FirstMachine].finishedFrameCount = event.Frame + 1
	h.savedFrameCount++
	if h.savedFrameCount == (len(h.machines)*h.options.FrameCount+1)/2 {
		close(h.halfSaved)
	}
}
