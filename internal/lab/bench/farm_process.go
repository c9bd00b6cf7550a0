package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
)

// farmProcess is the scenario's end of a farmWorker.
type farmProcess struct {
	farmWorkerConfig
	command *exec.Cmd
	logPath string
	input   *json.Encoder
	// results has the event that ends each action. It is closed when the process has ended.
	results chan farmEvent
	// savedPaths is complete once results is closed.
	savedPaths []string
}

// startProcess starts a worker from this program, so that another one can run the nodes and mounts.
func (r *farmRun) startProcess(ctx context.Context, config farmWorkerConfig) (*farmProcess, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	config.Options, config.Index = r.options, len(r.processes)
	config.ClusterFile, config.CertificateFile = r.configs[sourceSite].ClusterFile, r.configs[sourceSite].CertificateFile
	process := &farmProcess{
		farmWorkerConfig: config, command: exec.CommandContext(ctx, executable, "bench", "farm", "worker"), results: make(chan farmEvent, 1),
		logPath: filepath.Join(r.simulation.Directory.GetLogDirectory(), fmt.Sprintf("farm-%d.log", config.Index)),
	}
	log, err := os.Create(process.logPath)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	// Each worker stands for a few small machines. The signal also ends one that is paused.
	process.command.Env, process.command.Stderr = append(os.Environ(), "GOMAXPROCS=2"), log
	process.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	input, err := process.command.StdinPipe()
	if err != nil {
		return nil, err
	}
	output, err := process.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := process.command.Start(); err != nil {
		return nil, err
	}
	r.processes, process.input = append(r.processes, process), json.NewEncoder(input)
	go process.readEvents(json.NewDecoder(output))
	return process, process.input.Encode(config)
}

func (p *farmProcess) readEvents(output *json.Decoder) {
	defer close(p.results)
	for {
		var event farmEvent
		if output.Decode(&event) != nil {
			_ = p.command.Wait() // The scenario has killed it, or runFarmAction reports its log.
			return
		}
		if event.SavedPath != "" {
			p.savedPaths = append(p.savedPaths, event.SavedPath)
		} else {
			p.results <- event
		}
	}
}

// killProcess returns when all its events are read.
func (p *farmProcess) killProcess() {
	_ = p.command.Process.Kill() // Fails only if it has already ended.
	for range p.results {
	}
}

// runFarmAction runs action in all processes at once, and sums their records.
func runFarmAction(action farmAction, processes ...*farmProcess) (reads, saves *LatencyRecord, err error) {
	var group errgroup.Group
	events := make([]farmEvent, len(processes))
	for index, process := range processes {
		group.Go(func() error {
			err := process.input.Encode(action)
			event, isRunning := <-process.results
			if err != nil || !isRunning {
				return fmt.Errorf("worker %d has ended during %s:\n%s", process.Index, action, sim.DescribeLog(process.logPath))
			}
			events[index] = event
			return nil
		})
	}
	reads, saves, err = newLatencyRecord(), newLatencyRecord(), group.Wait()
	for _, event := range events {
		if event.Reads != nil {
			reads.addRecord(event.Reads)
			saves.addRecord(event.Saves)
		}
	}
	return reads, saves, err
}
