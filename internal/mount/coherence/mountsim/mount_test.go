package mountsim

import (
	"context"
	"fmt"
	"math"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/coherence/kernelmodel"
	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
)

// mount calls the cache in the order in which the handlers of package fusefs do. It implements kernelmodel.Server,
// and the Backend and the Notifier of package kernelcache.
type mount struct{ *owner }

var background = context.Background()

func convertAttributes(attributes *volume.Attributes, timeout time.Duration) kernelmodel.Attributes {
	return kernelmodel.Attributes{Size: attributes.Size, Mode: attributes.Mode &^ syscall.S_IFMT, LinkCount: attributes.LinkCount, Timeout: timeout}
}

func (mount mount) fetchAttributes(use kernelcache.SizeUse, requester kernelcache.Requester) (attributes volume.Attributes, grant kernelcache.Grant, err error) {
	grant, err = mount.cache.FetchAttributes(background, func() (volume.Attributes, error) {
		attributes, _ = mount.fetchContent(false)
		return attributes, nil
	}, use, requester)
	return attributes, grant, err
}

func (mount mount) GetAttributesOfKernel(request *kernelmodel.Request, use kernelmodel.AttributeUse) (kernelmodel.Attributes, error) {
	sizeUse := kernelcache.SizeFromReply
	if use == kernelmodel.UseSeek {
		sizeUse = kernelcache.SizeFromKernel
	}
	readCallKind := func() kernelcache.CallKind {
		if request.Thread == 0 {
			return kernelcache.CallUnknown
		} else if use == kernelmodel.UseStat {
			return kernelcache.CallStat
		}
		return kernelcache.CallPermissionCheck
	}
	attributes, grant, err := mount.fetchAttributes(sizeUse, kernelcache.Requester{Thread: request.Thread, ReadCallKind: readCallKind})
	if err != nil {
		return kernelmodel.Attributes{}, err
	}
	grant.SetReceiver(request.Thread)
	timeout := grant.AddAttributes(fileID, &attributes)
	finishGrant(request, &grant)
	return convertAttributes(&attributes, timeout), nil
}

func finishGrant(request *kernelmodel.Request, grant *kernelcache.Grant) {
	if grant.NeedsFinish() {
		request.SetReplyHook(grant.Finish)
	}
}

func (mount mount) LookUp(request *kernelmodel.Request) (kernelmodel.Attributes, error) {
	attributes, grant, err := mount.fetchAttributes(kernelcache.SizeUnused, kernelcache.Requester{Thread: request.Thread})
	if err != nil {
		return kernelmodel.Attributes{}, err
	}
	grant.SetReceiver(request.Thread)
	grant.KeepSize(&attributes, request.Thread)
	_, timeout := grant.AddInode(fragment.RootID, &attributes)
	finishGrant(request, &grant)
	return convertAttributes(&attributes, timeout), nil
}

func (mount mount) openExisting(request *kernelmodel.Request, kind kernelcache.HandleKind) (kernelmodel.Attributes, error) {
	openGrant := mount.cache.BeginGrant()
	if err := mount.cache.PrepareCreateReply(fileID); err != nil {
		return kernelmodel.Attributes{}, err
	}
	attributes, _ := mount.fetchContent(false)
	replied := attributes
	replied.Expiry = 0
	time.Sleep(mount.cache.GetChangeDelay(&replied))
	grant := mount.cache.BeginGrant()
	grant.SetCreator(request.Thread)
	grant.AddInode(fragment.RootID, &replied)
	finishGrant(request, &grant)
	openGrant.Open(&attributes, kind)
	return convertAttributes(&replied, 0), nil
}

func (mount mount) beginLockedCall(request *kernelmodel.Request) *kernelcache.LockedCall {
	call := mount.cache.BeginLockedCall(fileID, request.Thread, request.Unique)
	request.SetReplyHook(call.RecordReply)
	return call
}

func (mount mount) ProbeCapabilities(_ *kernelmodel.Request, mayTruncate bool) {
	mount.cache.RecordCapabilityProbe(background, fileID, mayTruncate, true)
	if !mayTruncate {
		mount.cache.PrepareAllocation(background, fileID)
	}
}

func (mount mount) SetAttributes(request *kernelmodel.Request, change kernelmodel.Change) (kernelmodel.Attributes, error) {
	cache, call, size := mount.cache, mount.beginLockedCall(request), uint64(math.MaxUint64)
	if change.Size != nil {
		size = *change.Size
	}
	cache.BeginTruncation(fileID, size)
	defer cache.FinishTruncation(fileID)
	var attributes volume.Attributes
	if change.Size == nil {
		finishChange := cache.PrepareChange(background, fileID, size, false)
		attributes = mount.mutate(func(file *content) { file.mode = *change.Mode })
		finishChange(nil)
		time.Sleep(cache.GetChangeDelay(&attributes))
		cache.PrepareImposedSize(&attributes, call)
	} else {
		if err := cache.RequireCleanPages(fileID); err != nil {
			return kernelmodel.Attributes{}, err
		}
		finishResize := cache.PrepareChange(background, fileID, size, true)
		attributes = mount.mutate(func(file *content) { file.resize(size) })
		finishResize(nil)
		time.Sleep(cache.GetChangeDelay(&attributes))
		cache.CoverTruncation(background, fileID, size)
		if marker, isMarked := cache.MarkAfterTruncation(fileID, call, size); isMarked {
			attributes.Size = marker
			time.Sleep(cache.GetChangeDelay(&attributes))
		}
	}
	grant := cache.BeginGrant()
	grant.AddAttributes(fileID, &attributes)
	cache.ConfirmPermissions(fileID, &attributes)
	return convertAttributes(&attributes, 0), nil
}

func (mount mount) Link(request *kernelmodel.Request) (kernelmodel.Attributes, error) {
	call := mount.beginLockedCall(request)
	finishGuard := mount.cache.GuardSize(background, fileID)
	attributes := mount.mutate(func(file *content) { file.linkCount++ })
	finishGuard(true)
	mount.cache.PrepareImposedSize(&attributes, call)
	time.Sleep(mount.cache.GetChangeDelay(&attributes))
	grant := mount.cache.BeginGrant()
	grant.AddInode(fragment.RootID, &attributes)
	return convertAttributes(&attributes, 0), nil
}

func (mount mount) Unlink(request *kernelmodel.Request) error {
	if call := mount.cache.BeginUnlink(fileID, request.Thread); call != nil {
		request.SetReplyHook(call.RecordReply)
	}
	mount.mutate(func(file *content) { file.linkCount-- })
	mount.cache.RecordUnlink(fileID)
	return nil
}

func (mount mount) ReadPages(request *kernelmodel.Request, offset, length uint64) (blocks []kernelmodel.Block, err error) {
	mount.cache.EndCallsOfThread(fileID, request.Thread, request.Unique)
	read := func(context.Context, []byte, uint64) (int, volume.Attributes, error) {
		attributes, all := mount.fetchContent(false)
		blocks = all[min(offset, attributes.Size)/kernelmodel.BlockSize : min(offset+length, attributes.Size)/kernelmodel.BlockSize]
		return len(blocks) * kernelmodel.BlockSize, attributes, nil
	}
	filledLength, err := mount.cache.FillPages(background, fileID, request.Thread, read, func() {}, nil, make([]byte, length), offset)
	mount.cache.PublishSize(fileID, 0)
	return blocks[:filledLength/kernelmodel.BlockSize], err
}

func (mount mount) WriteBack(offset uint64, blocks []kernelmodel.Block) {
	mount.cache.RecordWriteBack(fileID)
	mount.run(func(*kernelmodel.Thread) {
		if !mount.hasWriteLease {
			mount.report(lostData, "the page at %d was dirty without the write lease", offset)
			return
		}
		copy(mount.saved.blocks[min(offset, mount.saved.getSize())/kernelmodel.BlockSize:], blocks)
		mount.dataVersion++
	})
}

func (mount mount) Write(request *kernelmodel.Request, kernelOffset uint64, block kernelmodel.Block, isAppend bool) error {
	defer mount.cache.GuardSize(background, fileID)(true)
	mount.cache.EndLockedCalls(fileID, request.Unique, true)
	write, offset := mount.cache.BeginWrite(fileID, request.Thread, kernelOffset, kernelmodel.BlockSize, isAppend), kernelOffset
	mount.write(write, func(file *content) {
		if isAppend {
			offset = file.getSize()
		}
		file.resize(max(file.getSize(), offset+kernelmodel.BlockSize))
		file.blocks[offset/kernelmodel.BlockSize] = block
	})
	write.Finish(offset, kernelmodel.BlockSize)
	if write.Call != nil {
		request.SetReplyHook(write.Call.RecordReply)
	}
	write.RestoreSize(background)
	return nil
}

func (mount mount) Allocate(request *kernelmodel.Request, size uint64) error {
	extension := mount.cache.BeginExtension(fileID, size, mount.beginLockedCall(request))
	mount.write(extension, func(file *content) { file.resize(max(file.getSize(), size)) })
	extension.FinishExtension(size)
	return nil
}

// server resolves the name that kernelmodel.Server and kernelcache.Leases share.
type server struct{ mount }

func (server server) GetAttributes(request *kernelmodel.Request, use kernelmodel.AttributeUse) (kernelmodel.Attributes, error) {
	return server.GetAttributesOfKernel(request, use)
}

func (mount mount) LookUpFile(file uint64, onReply func(size uint64, thread uint32)) (kernelSize uint64, err error) {
	mount.scheduler.Run(func(thread *kernelmodel.Thread) {
		err = mount.inode.LookUpWith(thread, func(request *kernelmodel.Request) (kernelmodel.Attributes, error) {
			attributes, grant, err := mount.fetchAttributes(kernelcache.SizeToKernel, kernelcache.Requester{Thread: request.Thread})
			if err != nil {
				return kernelmodel.Attributes{}, err
			}
			attributes.Expiry, attributes.LinkCount = 0, mount.cache.KeepLinkCount(file, attributes.LinkCount)
			if grant.AddInode(fragment.RootID, &attributes); !grant.IsIgnored() {
				onReply(attributes.Size, request.Thread)
			}
			return convertAttributes(&attributes, 0), nil
		})
		kernelSize = mount.inode.GetCachedAttributes().Size
	})
	return kernelSize, err
}

func (mount mount) UseInode(file uint64, admitReply func() bool, use func(waitForLock func() (uint64, error))) (err error) {
	mount.scheduler.Run(func(thread *kernelmodel.Thread) {
		err = mount.inode.LookUpWith(thread, func(*kernelmodel.Request) (kernelmodel.Attributes, error) {
			if !admitReply() {
				return kernelmodel.Attributes{}, syscall.ENOENT
			}
			return kernelmodel.Attributes{LinkCount: 1}, nil
		})
	})
	if err != nil {
		return err
	}
	use(func() (kernelSize uint64, _ error) {
		mount.scheduler.Run(func(thread *kernelmodel.Thread) {
			mount.inode.SendLockedRequest(thread, func(*kernelmodel.Request) { mount.cache.ServeLockRequest(file) })
			thread.Step()
			kernelSize = mount.inode.GetCachedAttributes().Size
		})
		return kernelSize, nil
	})
	return nil
}

func (mount) WriteBackUntil(<-chan struct{}) {}

func (mount) WatchBacklog() func() bool { return func() bool { return false } }

func (mount mount) InvalidateAttributes(uint64) error {
	mount.scheduler.Mutex.Lock()
	defer mount.scheduler.Mutex.Unlock()
	mount.inode.InvalidateAttributes()
	return nil
}

func (mount mount) InvalidatePages(_ uint64, offset, length int64) error {
	mount.run(func(thread *kernelmodel.Thread) {
		mount.inode.InvalidatePages(thread, uint64(offset), uint64(offset+length))
	})
	return nil
}

func (mount mount) RaiseSize(_, size uint64) error {
	mount.run(func(thread *kernelmodel.Thread) { mount.inode.RaiseSize(thread, size) })
	return nil
}

func (mount) InvalidateName(uint64, string, bool) error { return nil }

func (mount) CanExpireNames() bool { return true }

// The following methods implement kernelcache.System.

func (sim *simulation) GetUptime() time.Duration { return time.Hour + time.Since(sim.startTime) }

func (sim *simulation) GetLeaseTime() clock.Instant { return clock.Instant(sim.GetUptime()) }

func (sim *simulation) GetTimerDuration(duration time.Duration) time.Duration {
	const maxJitter, stride = 4093, 1931 // Both are prime.
	if duration <= 0 {
		return duration
	}
	return duration + time.Duration(sim.timerCount.Add(1)*stride%maxJitter)
}

func (sim *simulation) readThread(id procfs.Thread) (thread kernelmodel.Thread) {
	sim.scheduler.Mutex.Lock()
	defer sim.scheduler.Mutex.Unlock()
	if found := sim.scheduler.FindThread(uint32(id)); found != nil {
		thread = *found
	}
	return thread
}

func (sim *simulation) ReadStatus(id procfs.Thread) procfs.Status {
	if thread := sim.readThread(id); thread.ID != 0 {
		return procfs.Status(fmt.Sprintf("\nState:\t%c\n", thread.State))
	}
	return ""
}

func (sim *simulation) ReadRunTime(id procfs.Thread) (time.Duration, bool) {
	thread := sim.readThread(id)
	return thread.RunTime, thread.State == kernelmodel.StateRunnable
}

func (sim *simulation) IsTruncatingPages(id procfs.Thread) (isTruncating, isKnown bool) {
	thread := sim.readThread(id)
	return thread.IsTruncating, thread.State != kernelmodel.StateRunnable
}

func (*simulation) HasExited(procfs.Thread) bool { return false }

func (sim *simulation) ListSiblings(id procfs.Thread) []procfs.Thread {
	if id == 0 {
		return nil
	}
	return sim.applicationThreads
}

func (sim *simulation) RaiseSizeUntilBlocked(_ kernelcache.Notifier, _, size uint64, finish func(error)) {
	senders := make(chan *kernelmodel.Thread)
	go sim.scheduler.Run(func(sender *kernelmodel.Thread) {
		sim.scheduler.RunUnlocked(func() { senders <- sender })
		sim.inode.RaiseSize(sender, size)
		sim.scheduler.RunUnlocked(func() { finish(nil) })
	})
	sender := <-senders
	sim.scheduler.Run(func(thread *kernelmodel.Thread) {
		thread.WaitUntil(func() bool { return sender.State != kernelmodel.StateRunnable })
	})
}
