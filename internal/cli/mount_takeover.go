package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/fusefs"
	"github.com/guhl-pictures/roamfs/internal/mount/remount"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// commandEndTimeout is how long a takeover waits for the commands that run on the mount.
const commandEndTimeout = 10 * time.Second

// listFixedSettings returns those that the kernel or the owners have recorded. Adjacent releases compare the names and the values.
func (process *mountProcess) listFixedSettings() (map[string]string, error) {
	mountPoint, flags, err := fusedev.DescribeMount(process.mountPoint, process.fuse)
	identity := process.credentials.GetIdentity()
	settings := map[string]string{
		"the mount point": strconv.Quote(mountPoint), "-o": strconv.Quote(strings.Join(flags, ",")),
		"--allow-other": strconv.FormatBool(process.fuse.AllowOther), "--cached-reads": strconv.FormatBool(process.hasCachedReads),
		"the certificate's authority": process.credentials.GetAuthorityID(), "the certificate's name": strconv.Quote(identity.Name),
		"the certificate's site": fmt.Sprint(identity.Site), "the certificate's root squash": strconv.FormatBool(identity.RootSquash),
		"--subdir": strconv.Quote(process.subdirectoryPath), "--noacl": strconv.FormatBool(process.fuse.HasNoACLs),
		"the certificate's --read-only": strconv.FormatBool(identity.IsReadOnly),
		"the cluster's generation":      strconv.Quote(process.connection.GetConfig().Generation),
	}
	return settings, err
}

// takeOver returns the mount once its present process can no longer resume. ReportStart and Close of that must follow.
func (process *mountProcess) takeOver(ctx context.Context) (_ *servedMount, _ *remount.Predecessor, err error) {
	if err := process.connection.RequireNode(ctx); err != nil {
		return nil, nil, err
	}
	predecessor, err := remount.Connect(func(socketName string) error {
		_, err := control.Takeover.Invoke(ctx, process.mountPoint, control.TakeoverParameters{SocketName: socketName}, nil)
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	defer func() {
		if err != nil {
			predecessor.Close()
		}
	}()
	offer, descriptor, err := predecessor.ReceiveOffer(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := remount.CheckSettings(offer, process.fixedSettings); err != nil {
		return nil, nil, errors.Join(err, unix.Close(descriptor))
	}
	attached, err := fusefs.Inherit(offer.Device, descriptor, process.logger)
	if err != nil {
		return nil, nil, err
	}
	served, err := process.receiveMount(ctx, predecessor, attached)
	if err != nil {
		return nil, nil, errors.Join(err, attached.Abandon())
	}
	if err := attached.SetReadAhead(process.fuse.ReadAheadKiB); err != nil {
		process.logger.Error("cannot apply --read-ahead-kib", "error", err)
	}
	return served, predecessor, nil
}

func (process *mountProcess) receiveMount(ctx context.Context, predecessor *remount.Predecessor, attached *fusefs.Mount) (*servedMount, error) {
	kernelState, err := predecessor.ReceiveKernelState(ctx)
	if err != nil {
		return nil, err
	}
	attached.ImportKernel(kernelState)
	state, files, err := predecessor.ReceiveState(ctx)
	if err != nil {
		return nil, err
	}
	served, err := process.importMount(attached, state, files)
	if err != nil {
		return nil, err
	}
	return served, predecessor.Commit()
}

func (process *mountProcess) importMount(attached *fusefs.Mount, state *pb.MountState, files []*os.File) (*servedMount, error) {
	mounted, handles := volume.Inherit(process.getVolumeConfig(attached), state.Volume)
	served := process.newServedMount(attached, mounted)
	served.isInherited = true
	return served, attached.Import(state, files, fusefs.VolumeBackend{Volume: mounted}, handles)
}

// drainedMount is a servedMount that answers no request any more.
type drainedMount struct {
	successor *remount.Successor
	device    *pb.DeviceSettings
	// descriptor keeps the FUSE connection. It is valid unless device is nil.
	descriptor int
	pausedAt   time.Time
}

func (drained *drainedMount) cancelTakeover(cause error) {
	if drained.device != nil {
		_ = unix.Close(drained.descriptor) // The device reports no failure.
	}
	drained.successor.SendRefusal(cause)
	drained.successor.Close()
}

// registerTakeover adds control.Takeover to server. The result has each successor that has passed the check of its rights.
func registerTakeover(server *control.Server) <-chan *remount.Successor {
	successors := make(chan *remount.Successor)
	control.Register(server, control.Takeover, func(ctx context.Context, _ *control.Call, parameters control.TakeoverParameters) (struct{}, error) {
		successor, err := remount.DialSuccessor(parameters.SocketName)
		if err != nil {
			return struct{}{}, err
		}
		select {
		case successors <- successor:
			return struct{}{}, nil
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
		successor.Close()
		return struct{}{}, fmt.Errorf("another process is taking the mount over: %w", syscall.EBUSY)
	})
	return successors
}

// awaitTakeover suspends the mount for the first of successors that gets that far. It returns nil when ctx ends.
func (process *mountProcess) awaitTakeover(ctx context.Context, served *servedMount, server *control.Server, successors <-chan *remount.Successor) *drainedMount {
	for {
		select {
		case <-ctx.Done():
			return nil
		case successor := <-successors:
			process.logger.Info("a new process takes the mount over", "process", successor.Process)
			drained := &drainedMount{successor: successor}
			err := process.drainMount(ctx, served, server, drained)
			if err == nil {
				served.attached.Suspend()
				return drained
			}
			process.logger.Warn("the takeover has failed, and this process continues", "error", err)
			server.ResumeCalls()
			drained.cancelTakeover(err)
		}
	}
}

func (process *mountProcess) drainMount(ctx context.Context, served *servedMount, server *control.Server, drained *drainedMount) error {
	device, descriptor, err := served.attached.GetConnection()
	if err != nil {
		return err
	}
	drained.device, drained.descriptor = device, descriptor
	if err := drained.successor.SendOffer(ctx, &pb.RemountOffer{Settings: process.fixedSettings, Device: device}, descriptor); err != nil {
		return err
	}
	commandCtx, cancel := context.WithTimeout(ctx, commandEndTimeout)
	defer cancel()
	if err := server.SuspendCalls(commandCtx); err != nil {
		return err
	}
	drained.pausedAt, err = served.attached.Drain(ctx, served.mounted)
	return err
}

// transferMount returns nil if the successor has taken over, and otherwise the mount that this process must serve again.
func (process *mountProcess) transferMount(served *servedMount, drained *drainedMount) (*servedMount, error) {
	kernelState := served.attached.ExportKernel()
	// The nodes get no answer from then on, so it follows the slow steps.
	export := sync.OnceValues(func() (*pb.MountState, []*os.File) { return served.attached.Export(served.mounted) })
	err := drained.successor.SendKernelState(kernelState)
	if err == nil {
		err = drained.successor.SendState(export())
	}
	if err != nil {
		process.logger.Warn("the takeover has failed, and this process continues", "error", err)
		drained.successor.Close()
		attached, err := fusefs.Inherit(drained.device, drained.descriptor, process.logger)
		if err != nil {
			return nil, err
		}
		attached.ImportKernel(kernelState)
		state, files := export()
		return process.importMount(attached, state, files)
	}
	state, files := export()
	process.logger.Info("the new process has taken over", "pause", time.Since(drained.pausedAt).Round(time.Millisecond),
		"inode_count", len(kernelState.Nodes), "handle_count", len(state.FileSystem.Files)+len(state.FileSystem.Directories))
	// A thread of this process can be waiting for a request, which must end if the successor dies.
	for _, file := range append(files, fusedev.AdoptDescriptor(drained.descriptor)) {
		_ = file.Close() // The device reports no failure.
	}
	drained.successor.WaitForStart()
	return nil, nil
}
