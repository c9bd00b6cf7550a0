// Package sim runs a whole roamfs cluster on one machine.
//
// A supervisor process starts every node and mount with the same commands as production, and hosts
// the WAN emulator. It routes traffic through the emulator only by the addresses in the cluster
// files that it writes, so the only simulation code in nodes and mounts is package simhook.
// Simulation controls the supervisor through a Unix socket.
//
// Invariants:
//   - All state is under one directory (see Directory), and all traffic is on loopback.
//   - The supervisor and all its children hold one flock. The lock is free exactly when none of them
//     runs, so two simulations never share a directory and Stop knows when all have exited.
//   - The kernel kills the children when the supervisor dies. What can then remain is a disconnected
//     mount point, which Stop and the next Start remove.
package sim

import (
	"errors"
	"fmt"
	"net/rpc/jsonrpc"
	"syscall"
	"time"
)

// Simulation controls the simulation in one directory. It is safe for concurrent use.
type Simulation struct {
	Directory Directory
}

// Open returns a handle for the simulation in the directory path, which need not be running.
func Open(path string) (*Simulation, error) {
	directory, err := resolveDirectory(path)
	return &Simulation{Directory: directory}, err
}

// GetStatus returns the processes and links. During startup it waits until the mounts work.
func (s *Simulation) GetStatus() (*Status, error) {
	var status Status
	return &status, s.callSupervisor("GetStatus", struct{}{}, &status)
}

// ChangeLink changes the link between two sites.
func (s *Simulation) ChangeLink(change LinkChange) error {
	return s.callSupervisor("ChangeLink", change, nil)
}

// PartitionSites cuts every link between sites of different groups, and leaves the others unchanged.
func (s *Simulation) PartitionSites(groups ...[]string) error {
	return s.callSupervisor("PartitionSites", groups, nil)
}

// HealNetwork brings all links up and ends the isolation of all processes.
func (s *Simulation) HealNetwork() error {
	return s.callSupervisor("HealNetwork", struct{}{}, nil)
}

// ControlProcess applies action to the node or mount with the given ID, and returns once it has
// taken effect.
func (s *Simulation) ControlProcess(kind ProcessKind, id string, action Action) error {
	return s.callSupervisor("ControlProcess", ProcessRequest{Kind: kind, ID: id, Action: action}, nil)
}

// SetClockOffset steps the wall clock of a node or mount to offset from this machine's. The offset
// outlasts restarts of the process, and ends with the simulation.
func (s *Simulation) SetClockOffset(kind ProcessKind, id string, offset time.Duration) error {
	return s.callSupervisor("SetClockOffset", ClockRequest{Kind: kind, ID: id, Offset: offset}, nil)
}

func (s *Simulation) callSupervisor(method string, request, response any) error {
	connection, err := s.Directory.dialSupervisor()
	if errors.Is(err, syscall.ENOENT) || errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf("no simulation is running in %q: start one with \"roamfs sim up\", or select another with --dir", s.Directory)
	}
	if err != nil {
		return fmt.Errorf("connect to the simulation in %q: %w", s.Directory, err)
	}
	client := jsonrpc.NewClient(connection)
	defer client.Close()
	return client.Call(controlServiceName+"."+method, request, response)
}
