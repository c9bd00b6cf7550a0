package fusefs

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/volume"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// memoryLeaseDuration is short, so that tests of expiry are.
const memoryLeaseDuration = time.Second

// cutOffDelay outlasts a lease, as the wait for a refusal does.
const cutOffDelay = 3 * memoryLeaseDuration / 2

// memoryBackend is a root directory with files, which another mount changes through changeRemotely.
// Modification times never change, so the kernel cannot detect a change by itself.
type memoryBackend struct {
	Backend
	invalidator            volume.Invalidator
	leaseExtension         time.Duration
	syncCount, demandCount atomic.Int64
	attributeChangeCount   atomic.Int64
	rejectsFences          atomic.Bool
	refusedJournal         atomic.Pointer[string]
	// lossTimes maps a file to the result of GetLossTime.
	lossTimes sync.Map
	// turn orders remote changes and AcquireReadLease.
	turn                 sync.Mutex
	overtakingAppend     atomic.Pointer[[]byte]
	truncationDelay      atomic.Int64
	isWriteLeaseWithheld atomic.Bool
	isRecallDue          atomic.Bool
	// lockedFiles has the files on which a lock was granted.
	lockedFiles sync.Map

	mutex sync.Mutex
	names map[string]uint64
	files map[uint64]*memoryFile
	// recalled is the fragment that is answered without a lease, between its recall and its change.
	recalled uint64
	// leased holds the fragments that a change must recall.
	leased map[uint64]bool
	// expiries has the end of the latest lease of each fragment. Only a read renews a lease.
	expiries map[uint64]clock.Instant
	// refusalTime is zero unless the mount is cut off. Reads of files then wait until it, and fail.
	refusalTime time.Time
	contention  Contention
	// directoryMask has the permission bits that directories lack.
	directoryMask uint32
	// namesVersion is the data version of each directory.
	namesVersion uint64
}

type memoryFile struct {
	Handle
	backend *memoryBackend
	id      uint64
	mode    uint32
	acl     permission.ACL
	version uint64
	data    []byte
}

func (backend *memoryBackend) getExpiryLocked(id uint64) clock.Instant {
	if id == backend.recalled || backend.contention.DemandDelay != 0 && !backend.leased[id] && !fragment.IsDirectory(id) {
		return 0
	}
	backend.leased[id], backend.expiries[id] = true, clock.Now().Add(memoryLeaseDuration+backend.leaseExtension)
	return backend.expiries[id]
}

func (backend *memoryBackend) GetLeaseExpiry(file uint64) clock.Instant {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if !backend.leased[file] || file == backend.recalled || backend.expiries[file] <= clock.Now() {
		return 0
	}
	return backend.expiries[file]
}

func (backend *memoryBackend) AcquireReadLease(ctx context.Context, file uint64) error {
	backend.turn.Lock()
	defer backend.turn.Unlock()
	backend.mutex.Lock()
	delay := backend.contention.DemandDelay
	backend.mutex.Unlock()
	if delay != 0 && backend.GetLeaseExpiry(file) == 0 {
		backend.demandCount.Add(1)
		time.Sleep(delay)
		backend.mutex.Lock()
		backend.leased[file] = true
		backend.mutex.Unlock()
	}
	_, err := backend.GetAttributes(ctx, file)
	time.Sleep(time.Millisecond)
	return err
}

func (backend *memoryBackend) PrefetchReadLease(ctx context.Context, file uint64, _ volume.LeaseUrgency) error {
	_, err := backend.GetAttributes(ctx, file)
	return err
}

// checkConnection refuses a read of a file during a cut.
func (backend *memoryBackend) checkConnection(id uint64) error {
	backend.mutex.Lock()
	refusalTime := backend.refusalTime
	backend.mutex.Unlock()
	if refusalTime.IsZero() || fragment.IsDirectory(id) {
		return nil
	}
	time.Sleep(time.Until(refusalTime))
	return syscall.EHOSTUNREACH
}

func (backend *memoryBackend) getAttributesLocked(id uint64) volume.Attributes {
	attributes := volume.Attributes{ID: id, Mode: syscall.S_IFDIR | 0o777&^backend.directoryMask, UID: uint32(syscall.Getuid()), LinkCount: 1, Expiry: backend.getExpiryLocked(id), IsSealed: fragment.IsSealed(id)}
	attributes.DataVersion = backend.namesVersion
	if file := backend.files[id]; file != nil {
		attributes.Mode, attributes.Size, attributes.DataVersion = syscall.S_IFREG|file.mode, uint64(len(file.data)), file.version
		if attributes.ACL = file.acl; backend.contention.IsMutating {
			attributes.Expiry = 0
		}
	}
	return attributes
}

func (backend *memoryBackend) createLocked(name string) *memoryFile {
	file := &memoryFile{backend: backend, mode: 0o666, id: fragment.NewID(1, 0, uint64(len(backend.files)+1), false)}
	backend.names[name], backend.files[file.id] = file.id, file
	backend.namesVersion++
	return file
}

// changeRemotely recalls id, unless its lease is assumed to have expired, and then calls change.
func (backend *memoryBackend) changeRemotely(id uint64, isExpired bool, change func()) {
	backend.turn.Lock()
	defer backend.turn.Unlock()
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if backend.leased[id] && !isExpired {
		if wait := backend.invalidator.GetRecallWait(id); wait != nil {
			backend.mutex.Unlock()
			wait()
			backend.mutex.Lock()
		}
		backend.recalled = id
		backend.mutex.Unlock()
		backend.invalidator.InvalidateFragments([]uint64{id})
		backend.mutex.Lock()
		backend.recalled, backend.leased[id] = 0, false
	}
	if change(); fragment.IsDirectory(id) {
		backend.namesVersion++
	}
}

// The lookup of refusedName fails as in a cut.
const refusedName = "refused"

func (backend *memoryBackend) Lookup(_ context.Context, directory uint64, name string) (volume.Entry, error) {
	if refused := backend.refusedJournal.Load(); name == refusedName || refused != nil && name == *refused {
		return volume.Entry{}, syscall.EHOSTUNREACH
	}
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	entry := volume.Entry{Expiry: backend.getExpiryLocked(directory)}
	if id := backend.names[name]; id != 0 {
		entry.Attributes = backend.getAttributesLocked(id)
	}
	return entry, nil
}

func (backend *memoryBackend) GetAttributes(_ context.Context, id uint64) (volume.Attributes, error) {
	if err := backend.checkConnection(id); err != nil {
		return volume.Attributes{}, err
	}
	attributes, _ := backend.GetCachedAttributes(id)
	return attributes, nil
}

func (backend *memoryBackend) GetCachedAttributes(id uint64) (volume.Attributes, bool) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	return backend.getAttributesLocked(id), true
}

func (backend *memoryBackend) ListDirectory(_ context.Context, directory uint64) (volume.Listing, error) {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	listing := volume.Listing{Parent: directory, Expiry: backend.getExpiryLocked(directory)}
	for name, id := range backend.names {
		if fragment.IsSealed(directory) && fragment.IsDirectory(id) {
			continue
		}
		listing.Entries = append(listing.Entries, &pb.Entry{Name: []byte(name), Child: id, FileType: syscall.S_IFREG})
	}
	slices.SortFunc(listing.Entries, func(first, second *pb.Entry) int { return bytes.Compare(first.Name, second.Name) })
	return listing, nil
}

func (backend *memoryBackend) Open(_ context.Context, _ *pb.Credentials, id uint64, flags int) (Handle, volume.Attributes, error) {
	if flags&syscall.O_TRUNC != 0 {
		backend.truncateFile(id, 0)
	}
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	return &memoryHandle{backend.files[id]}, backend.getAttributesLocked(id), nil
}

// memoryHandle gives each open a distinct Handle, as a volume does. The mount compares handles at their asynchronous RELEASE.
type memoryHandle struct{ *memoryFile }

func (backend *memoryBackend) SetAttributes(ctx context.Context, _ *pb.Credentials, id uint64, change *pb.SetAttributes) (volume.Attributes, error) {
	backend.attributeChangeCount.Add(1)
	if change.IsFence && backend.rejectsFences.Load() {
		return volume.Attributes{}, syscall.EACCES
	}
	if change.Size != nil {
		time.Sleep(time.Duration(backend.truncationDelay.Load()))
		backend.runDueRecall(id)
		backend.truncateFile(id, int(*change.Size))
	}
	return backend.GetAttributes(ctx, id)
}

func (daemon *Daemon) DelayTruncations(delay time.Duration, _ *bool) error {
	daemon.backend.truncationDelay.Store(int64(delay))
	return nil
}

// truncateFile takes effect some time before it returns, as a mutation does.
func (backend *memoryBackend) truncateFile(id uint64, size int) {
	backend.invalidator.PrepareMutation([]uint64{id}, nil)
	backend.mutex.Lock()
	backend.files[id].writeLocked(nil, 0, size)
	backend.mutex.Unlock()
	time.Sleep(time.Millisecond)
}

func (*memoryBackend) GetXattr(context.Context, uint64, string) ([]byte, error) {
	return nil, syscall.ENODATA
}

func (backend *memoryBackend) Create(_ context.Context, _ *pb.Credentials, directory uint64, name string, _ uint32, _ int) (volume.Entry, Handle, error) {
	backend.invalidator.PrepareMutation([]uint64{directory}, []volume.Name{{Directory: directory, Name: name}})
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if name == overtakenName && backend.names[name] == 0 {
		backend.createLocked(name).mode = syscall.S_IFLNK | 0o777
	}
	if backend.names[name] != 0 {
		return volume.Entry{}, nil, syscall.EEXIST
	}
	file := backend.createLocked(name)
	return volume.Entry{Attributes: backend.getAttributesLocked(file.id)}, &memoryHandle{file}, nil
}

func (backend *memoryBackend) Rename(_ context.Context, _ *pb.Credentials, source, target volume.Name, flags uint32) error {
	backend.invalidator.PrepareMutation([]uint64{source.Directory}, []volume.Name{source, target})
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	if backend.names[source.Name] == 0 {
		return syscall.ENOENT
	}
	backend.names[source.Name], backend.names[target.Name] = backend.names[target.Name], backend.names[source.Name]
	backend.namesVersion++
	if flags&unix.RENAME_EXCHANGE == 0 {
		delete(backend.names, source.Name)
	}
	return nil
}

func (file *memoryFile) Read(_ context.Context, buffer []byte, offset uint64) (int, volume.Attributes, error) {
	if err := file.backend.checkConnection(file.id); err != nil {
		return 0, volume.Attributes{}, err
	}
	file.backend.mutex.Lock()
	defer file.backend.mutex.Unlock()
	return copy(buffer, file.data[min(int(offset), len(file.data)):]), file.backend.getAttributesLocked(file.id), nil
}

func (file *memoryFile) ReadVector(ctx context.Context, buffer []byte, offset uint64, writer volume.VectorWriter) error {
	length, _, err := file.Read(ctx, buffer, offset)
	if err == nil {
		writer.WriteVector([][]byte{buffer[:length/2], buffer[length/2 : length]})
	}
	return err
}

func (file *memoryFile) Write(ctx context.Context, data []byte, offset uint64) error {
	if offset > fragment.MaxFileSize {
		return syscall.EFBIG
	}
	if err := volume.CheckPrecondition(ctx); err != nil {
		return err
	}
	file.runOvertakingAppend()
	volume.RunWriteHook(ctx)
	file.backend.invalidator.PrepareMutation([]uint64{file.id}, nil)
	file.backend.mutex.Lock()
	defer file.backend.mutex.Unlock()
	if end := int(offset) + len(data); end > len(file.data) {
		volume.ReportExtension(ctx, uint64(end))
	}
	file.writeLocked(data, int(offset), max(len(file.data), int(offset)+len(data)))
	volume.NotifyWriteObserver(ctx, offset, len(data))
	return nil
}

func (file *memoryFile) Append(ctx context.Context, data []byte) (uint64, error) {
	if data[0] == rejectedByte {
		return 0, syscall.ENOSPC
	}
	file.runOvertakingAppend()
	volume.RunWriteHook(ctx)
	file.backend.invalidator.PrepareMutation([]uint64{file.id}, nil)
	file.backend.mutex.Lock()
	defer file.backend.mutex.Unlock()
	offset := len(file.data)
	volume.ReportExtension(ctx, uint64(offset+len(data)))
	file.writeLocked(data, offset, offset+len(data))
	volume.NotifyWriteObserver(ctx, uint64(offset), len(data))
	return uint64(offset), nil
}

func (file *memoryFile) ApplyPatches(_ context.Context, listPatches func() []filebuffer.Patch) error {
	file.backend.mutex.Lock()
	delay := file.backend.contention.StoreDelay
	file.backend.mutex.Unlock()
	time.Sleep(delay)
	file.backend.invalidator.PrepareMutation([]uint64{file.id}, nil)
	file.backend.mutex.Lock()
	defer file.backend.mutex.Unlock()
	for _, patch := range listPatches() {
		patch.Apply(file.data, 0)
	}
	file.version++
	return nil
}

func (*memoryFile) IsPatchCurrent(filebuffer.Patch, *volume.Attributes) bool { return true }

func (file *memoryFile) Extend(ctx context.Context, size uint64) error {
	return file.Write(ctx, nil, size)
}

func (file *memoryFile) writeLocked(data []byte, offset, size int) {
	file.data = slices.Grow(file.data, max(size-len(file.data), 0))[:size]
	copy(file.data[offset:], data)
	file.version++
}

func (file *memoryFile) Sync(context.Context) error {
	file.backend.syncCount.Add(1)
	file.backend.runDueRecall(file.id)
	return nil
}

func (*memoryFile) Flush(context.Context, uint64) error { return nil }
func (*memoryFile) Release(context.Context) error       { return nil }

func (*memoryFile) RecordRefusedStores() {}

func (*memoryFile) BindTruncation(ctx context.Context) context.Context { return ctx }

func (*memoryFile) CheckLockOwner(uint64) error { return nil }

func (*memoryFile) RecordLockThread(uint32) {}

// SetLock behaves as if another mount held the lock, unless that begins at grantedLockStart.
func (file *memoryFile) SetLock(ctx context.Context, lock *pb.Lock, wait bool) error {
	if lock.Start == grantedLockStart {
		file.backend.lockedFiles.Store(file.id, true)
		return nil
	} else if !wait {
		return syscall.EAGAIN
	}
	<-ctx.Done()
	return syscall.EINTR
}

// ReadForCopy leaves each copy to the kernel.
func (*memoryFile) ReadForCopy(context.Context, uint64, uint64) (*volume.CopiedRange, error) {
	return nil, volume.ErrCannotShare
}
