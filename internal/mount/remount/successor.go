package remount

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const socketPrefix = "@roamfs-successor/"

// Predecessor is the successor's end of the exchange.
type Predecessor struct{ socket socket }

// Connect calls announceSocket, which returns once the mount's process has called DialSuccessor with that name.
func Connect(announceSocket func(socketName string) error) (*Predecessor, error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: socketPrefix + rand.Text()})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	if err := errors.Join(announceSocket(listener.Addr().String()), listener.SetDeadline(time.Now().Add(stepTimeout))); err != nil {
		return nil, err
	}
	connection, err := listener.AcceptUnix()
	if err != nil {
		return nil, err
	}
	predecessor := &Predecessor{socket{connection}}
	if _, err := predecessor.socket.checkPeer(); err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return predecessor, nil
}

// ReceiveOffer returns the FUSE connection. It fails if this program cannot read the state.
func (predecessor *Predecessor) ReceiveOffer(ctx context.Context) (offer *pb.RemountOffer, descriptor int, err error) {
	defer predecessor.bindContext(ctx)()
	offer = new(pb.RemountOffer)
	if err := predecessor.socket.receiveMessage(offer); err != nil {
		return nil, 0, fmt.Errorf("receive the mount's settings: %w", err)
	}
	if offer.StateVersion < minStateVersion || offer.StateVersion > StateVersion {
		return nil, 0, fmt.Errorf("the mount's state has version %d, and this program reads %d to %d", offer.StateVersion, minStateVersion, StateVersion)
	}
	descriptor, err = predecessor.socket.receiveDescriptor()
	return offer, descriptor, err
}

// CheckSettings fails if settings differ from those of offer.
func CheckSettings(offer *pb.RemountOffer, settings map[string]string) error {
	for _, name := range slices.Sorted(maps.Keys(offer.Settings)) {
		if settings[name] != offer.Settings[name] {
			return fmt.Errorf("%s is %s, but the mount has %s, which only a new mount can change", name, settings[name], offer.Settings[name])
		}
	}
	return nil
}

func (predecessor *Predecessor) bindContext(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = predecessor.socket.SetDeadline(time.Now()) })
}

// receiveNext asks for the next message.
func (predecessor *Predecessor) receiveNext(ctx context.Context, next message) error {
	defer predecessor.bindContext(ctx)()
	if err := predecessor.socket.sendSignal(readySignal); err != nil {
		return fmt.Errorf("the mount's process has stopped waiting for this one: %w", err)
	}
	if err := predecessor.socket.receiveMessage(next); err != nil {
		return fmt.Errorf("receive the mount's state: %w", err)
	}
	return nil
}

// ReceiveKernelState starts the drain, and returns the argument of fusefs.Mount.ImportKernel. The programs wait from then on, until Commit or Close.
func (predecessor *Predecessor) ReceiveKernelState(ctx context.Context) (*pb.KernelState, error) {
	state := new(pb.KernelState)
	if err := predecessor.receiveNext(ctx, state); err != nil {
		return nil, err
	}
	if state.Refusal != "" {
		return nil, errors.New(state.Refusal)
	}
	return state, nil
}

// ReceiveState follows ReceiveKernelState, and returns the arguments of fusefs.Mount.Import.
func (predecessor *Predecessor) ReceiveState(ctx context.Context) (state *pb.MountState, files []*os.File, err error) {
	state = new(pb.MountState)
	if err := predecessor.receiveNext(ctx, state); err != nil {
		return nil, nil, err
	}
	for range state.DescriptorCount {
		descriptor, err := predecessor.socket.receiveDescriptor()
		if err != nil {
			return nil, nil, fmt.Errorf("receive the mount's descriptors: %w", err)
		}
		files = append(files, fusedev.AdoptDescriptor(descriptor))
	}
	return state, files, nil
}

// Commit returns nil if this process must now serve the mount. After an error, it must not.
func (predecessor *Predecessor) Commit() error {
	if err := predecessor.socket.sendSignal(commitSignal); err != nil {
		return fmt.Errorf("the mount's process has stopped waiting for this one: %w", err)
	}
	return nil
}

// ReportStart follows Commit, and lets the predecessor exit. It returns when that has released its addresses.
func (predecessor *Predecessor) ReportStart() {
	if predecessor.socket.CloseWrite() == nil {
		_, _ = io.Copy(io.Discard, predecessor.socket) // An error means that it has exited too.
	}
}

// Close gives up, unless Commit has succeeded.
func (predecessor *Predecessor) Close() { _ = predecessor.socket.Close() }
