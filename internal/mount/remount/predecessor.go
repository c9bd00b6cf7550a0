package remount

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	// stepTimeout bounds each step of a successor during which the mount is served.
	stepTimeout = 30 * time.Second
	// commitTimeout bounds each of the others. A mount that is silent for lease.Duration loses the locks that others wait for.
	commitTimeout = 2 * time.Second
	// importTimeoutPerNode is added for each inode of the pb.KernelState, during whose import the mount is not silent yet.
	importTimeoutPerNode = 20 * time.Microsecond
)

// Successor is the predecessor's end of the exchange.
type Successor struct {
	socket socket
	// Process is its ID.
	Process int
}

// DialSuccessor connects to the socket that a caller of Connect has named, and checks the rights of its process.
func DialSuccessor(socketName string) (*Successor, error) {
	if !strings.HasPrefix(socketName, socketPrefix) {
		return nil, fmt.Errorf("the socket name %q lacks the prefix %q: %w", socketName, socketPrefix, syscall.EINVAL)
	}
	connection, err := net.DialUnix("unix", nil, &net.UnixAddr{Net: "unix", Name: socketName})
	if err != nil {
		return nil, fmt.Errorf("connect to the new process, which must be in the mount's network namespace: %w", err)
	}
	successor := &Successor{socket: socket{connection}}
	if successor.Process, err = successor.socket.checkPeer(); err == nil {
		err = checkCapabilities(successor.Process)
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return successor, nil
}

func checkCapabilities(process int) error {
	own, ownErr := readCapabilities(0)
	other, err := readCapabilities(process)
	if err = errors.Join(ownErr, err); err == nil && own&^other != 0 {
		return fmt.Errorf("the new process lacks the capabilities %#x of the mount's: %w", own&^other, syscall.EPERM)
	}
	return err
}

// SendOffer returns once the successor is ready for the state. descriptor is that of the FUSE connection.
func (successor *Successor) SendOffer(ctx context.Context, offer *pb.RemountOffer, descriptor int) error {
	offer.StateVersion = StateVersion
	socket := successor.socket
	if err := socket.SetDeadline(time.Now().Add(stepTimeout)); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { _ = socket.SetDeadline(time.Now()) })()
	if err := socket.sendMessage(offer); err != nil {
		return err
	}
	if err := socket.sendDescriptor(descriptor); err != nil {
		return err
	}
	return socket.receiveSignal(readySignal)
}

// SendRefusal takes the place of SendKernelState.
func (successor *Successor) SendRefusal(cause error) {
	// The successor may have exited.
	_ = errors.Join(successor.socket.SetDeadline(time.Now().Add(commitTimeout)), successor.socket.sendMessage(&pb.KernelState{Refusal: strings.ToValidUTF8(cause.Error(), "?")}))
}

// SendKernelState returns once the successor has imported state.
func (successor *Successor) SendKernelState(state *pb.KernelState) error {
	socket := successor.socket
	if err := socket.SetDeadline(time.Now().Add(commitTimeout + time.Duration(len(state.Nodes))*importTimeoutPerNode)); err != nil {
		return err
	}
	if err := socket.sendMessage(state); err != nil {
		return err
	}
	return socket.receiveSignal(readySignal)
}

// SendState returns nil if the successor has taken over. After an error, it never will.
func (successor *Successor) SendState(state *pb.MountState, files []*os.File) error {
	socket := successor.socket
	err := socket.SetDeadline(time.Now().Add(commitTimeout))
	if err == nil {
		err = socket.sendMessage(state)
	}
	for _, file := range files {
		if err == nil {
			err = socket.sendFile(file)
		}
	}
	if err == nil {
		err = socket.receiveSignal(commitSignal)
	}
	if err == nil {
		return nil
	}
	// A later commit fails, and an earlier one can still be read. Neither call fails on an open socket.
	_ = errors.Join(socket.CloseRead(), socket.SetDeadline(time.Time{}))
	if socket.receiveSignal(commitSignal) == nil {
		return nil
	}
	return err
}

// WaitForStart follows a successful SendState. It returns after Predecessor.ReportStart, or a timeout.
func (successor *Successor) WaitForStart() {
	if successor.socket.SetDeadline(time.Now().Add(stepTimeout)) == nil {
		_, _ = io.Copy(io.Discard, successor.socket) // No result changes what this process does.
	}
}

// Close tells a successor that has taken over that this process has released its addresses, and any other that it must give up.
func (successor *Successor) Close() { _ = successor.socket.Close() }
