package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
)

// SuperviseCommand is the hidden subcommand of "roamfs sim" that calls Supervise.
const SuperviseCommand = "supervise"

const supervisorLogName = "supervisor"

// Launch is a simulation started by this process. Unless it is detached, it stops when this process
// exits, however that happens. Exactly one of Detach, Wait and Close must be called.
type Launch struct {
	*Simulation
	supervisor *exec.Cmd
	// input is the supervisor's standard input. Closing it stops the simulation.
	input io.WriteCloser
}

// Start starts the simulation, or restarts it with its data, and returns once its mounts work.
// executable is the path of the roamfs program. ctx applies only to the startup.
func (s *Simulation) Start(ctx context.Context, executable string, topology *Topology) (*Launch, error) {
	if err := topology.Validate(); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(topology.Sites, func(site SiteTopology) bool { return site.getMountCount() > 0 }) {
		if err := fusedev.CheckAvailability(); err != nil {
			return nil, err
		}
	}
	launch, output, err := s.startSupervisor(executable)
	if err != nil {
		return nil, fmt.Errorf("start the supervisor: %w", err)
	}
	defer context.AfterFunc(ctx, launch.requestStop)()
	var report startupReport
	if err = json.NewEncoder(launch.input).Encode(topology); err == nil {
		err = json.NewDecoder(output).Decode(&report)
	}
	if err == nil && report.Error == "" {
		return launch, nil
	}
	closeErr := launch.Close()
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case report.Error != "":
		return nil, errors.New(report.Error) // closeErr repeats it.
	}
	return nil, errors.Join(err, closeErr)
}

func (s *Simulation) startSupervisor(executable string) (launch *Launch, output io.Reader, err error) {
	if err := s.Directory.createSubdirectories(); err != nil {
		return nil, nil, err
	}
	logFile, err := openLog(s.Directory.getLogPath(supervisorLogName))
	if err != nil {
		return nil, nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, "sim", SuperviseCommand, "--dir", string(s.Directory))
	command.Dir, command.Stderr = string(s.Directory), logFile
	// In its own session the simulation gets no signals from the terminal, and so stops in order.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	launch = &Launch{Simulation: s, supervisor: command}
	if launch.input, err = command.StdinPipe(); err != nil {
		return nil, nil, err
	}
	if output, err = command.StdoutPipe(); err != nil {
		return nil, nil, err
	}
	return launch, output, command.Start()
}

// Detach lets the simulation outlive this process. Simulation.Stop stops it.
func (l *Launch) Detach() error {
	return errors.Join(json.NewEncoder(l.input).Encode(detachMessage), l.input.Close())
}

// Close stops the simulation and returns once no process and no mount of it remains.
func (l *Launch) Close() error {
	l.requestStop()
	return l.Wait(context.Background())
}

// Wait returns once the simulation has stopped. It stops the simulation when ctx ends.
func (l *Launch) Wait(ctx context.Context) error {
	defer context.AfterFunc(ctx, l.requestStop)()
	err := l.supervisor.Wait()
	if err == nil {
		return nil
	}
	err = fmt.Errorf("the supervisor ended with %w\n%s", err, DescribeLog(l.Directory.getLogPath(supervisorLogName)))
	if !l.supervisor.ProcessState.Exited() {
		return errors.Join(err, l.Stop())
	}
	return err
}

func (l *Launch) requestStop() { _ = l.input.Close() } // This fails only if it is already closed.
