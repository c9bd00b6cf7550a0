package volume

import (
	"math"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type recordingInvalidator struct {
	nullInvalidator
	mutex             sync.Mutex
	recalled, mutated []uint64
	names             []Name
}

func (recorder *recordingInvalidator) InvalidateFragments(fragments []uint64) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.recalled = append(recorder.recalled, fragments...)
}

func (recorder *recordingInvalidator) PrepareMutation(fragments []uint64, names []Name) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.mutated, recorder.names = append(recorder.mutated, fragments...), append(recorder.names, names...)
}

func (recorder *recordingInvalidator) countMutations(id uint64) int {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return len(slices.DeleteFunc(slices.Clone(recorder.mutated), func(other uint64) bool { return other != id }))
}

func (recorder *recordingInvalidator) takeCalls() (recalled []uint64, names []Name) {
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recalled, names, recorder.recalled, recorder.names = recorder.recalled, recorder.names, nil, nil
	return recalled, names
}

func TestInvalidatorSeesRecallsAndOwnNames(t *testing.T) {
	t.Parallel()
	cluster, recorder := testcluster.Start(t, testcluster.Options{}), new(recordingInvalidator)
	own, other := startVolume(t, cluster, 1, Config{Invalidator: recorder}), startVolume(t, cluster, 1, Config{})
	directory := other.makeDirectory("directory")
	cluster.WaitUntil("a missing name is leased", func() bool {
		entry, err := own.Lookup(t.Context(), directory, "name")
		return err == nil && entry.Expiry != 0
	})
	requireErrno(t, other.createFile(directory, "name", nil).Release(t.Context()), 0)
	if recalled, _ := recorder.takeCalls(); !slices.Contains(recalled, directory) {
		t.Errorf("another mount's create returned after the invalidation of only %v", recalled)
	}

	source, target := Name{directory, "name"}, Name{fragment.RootID, "renamed"}
	requireErrno(t, own.Rename(t.Context(), nil, source, target, 0), 0)
	if _, names := recorder.takeCalls(); !slices.Contains(names, source) || !slices.Contains(names, target) {
		t.Errorf("a rename invalidated the names %v", names)
	}

	name, handle := own.createPending(cluster, directory, nil)
	if _, names := recorder.takeCalls(); !slices.Contains(names, Name{directory, name}) {
		t.Errorf("a buffered create invalidated the names %v", names)
	}
	requireErrno(t, handle.Release(t.Context()), 0)
}

func TestRenameBetweenShardsKeepsOwnLeasesRegistered(t *testing.T) {
	t.Parallel()
	cluster, recorder := testcluster.Start(t, testcluster.Options{}), new(recordingInvalidator)
	own, other := startVolume(t, cluster, 1, Config{Invalidator: recorder}), startVolume(t, cluster, 1, Config{})
	directories := []uint64{other.makeDirectory("source"), other.makeDirectory("target")}
	for index := 0; fragment.GetShard(directories[0]) == fragment.GetShard(directories[1]); index++ {
		directories[1] = other.makeDirectory(strconv.Itoa(index))
	}
	// An opened file would have a write lease, whose late release recalls it too.
	_, err := other.MakeNode(t.Context(), nil, directories[0], "name", syscall.S_IFREG|0o644, 0)
	requireErrno(t, err, 0)
	for _, directory := range directories {
		cluster.WaitUntil("the directory is leased", func() bool {
			entry, err := own.Lookup(t.Context(), directory, "name")
			return err == nil && entry.Expiry != 0
		})
	}
	recorder.takeCalls()
	requireErrno(t, own.Rename(t.Context(), nil, Name{directories[0], "name"}, Name{directories[1], "name"}, 0), 0)
	if recalled, _ := recorder.takeCalls(); len(recalled) > 0 {
		t.Errorf("the mount's own rename recalled %v", recalled)
	}
	for _, directory := range directories {
		requireErrno(t, other.createFile(directory, "later", nil).Release(t.Context()), 0)
		if recalled, _ := recorder.takeCalls(); !slices.Contains(recalled, directory) {
			t.Errorf("another mount's create in %d returned after the invalidation of only %v", directory, recalled)
		}
	}
	if own.lookUpName(directories[0], "name").ID != 0 || own.lookUpName(directories[1], "name").ID == 0 {
		t.Error("the mount does not see its rename")
	}
}

func TestBufferedCreate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	recorder := new(recordingInvalidator)
	own, other, ctx := startVolume(t, cluster, 1, Config{Invalidator: recorder}), startVolume(t, cluster, 1, Config{}), t.Context()
	content := generateBytes(1, 100<<10)

	t.Run("is visible everywhere, with the attributes that the owner assigns", func(t *testing.T) {
		directory := own.makeDirectory("visible")
		_, err := own.SetAttributes(ctx, nil, directory, &pb.SetAttributes{Mode: new(uint32(syscall.S_ISGID | 0o755)), Gid: new(uint32(9))})
		requireErrno(t, err, 0)
		name, handle := own.createPending(cluster, directory, content)
		predicted := own.lookUpName(directory, name)
		own.requireContent(predicted.ID, content)
		_, _, err = own.Create(ctx, nil, directory, name, 0o644, syscall.O_RDWR)
		requireErrno(t, err, syscall.EEXIST)
		ignored := cmpopts.IgnoreFields(Attributes{}, "CtimeNs", "DataVersion", "IsBuffered", "Expiry", "BufferExpiry")
		if difference := cmp.Diff(predicted, other.lookUpName(directory, name), ignored); difference != "" || predicted.GID != 9 {
			t.Errorf("got group %d and the difference %s", predicted.GID, difference)
		}
		other.requireContent(predicted.ID, content)
		requireErrno(t, handle.Release(ctx), 0)
	})

	t.Run("is one mutation with its write and close", func(t *testing.T) {
		_, handle := own.createPending(cluster, own.makeDirectory("single"), content[:100])
		requireErrno(t, handle.Release(ctx), 0)
		inode := other.inspectInode(handle.GetFile())
		if count := recorder.countMutations(inode.Id); count != 0 || inode.Writer != nil || inode.InlineLength != 100 {
			t.Errorf("got inode {%v} after its Create and %d more mutations", inode, count)
		}
	})

	t.Run("includes the attributes that are set before close", func(t *testing.T) {
		directory := own.makeDirectory("attributes")
		for _, ending := range []string{"close", "fsync", "recall", "write"} {
			name, handle := own.createPending(cluster, directory, content[:100])
			file, expectedContent := handle.GetFile(), content[:100]
			var predicted Attributes
			for _, change := range []*pb.SetAttributes{{MtimeNs: new(int64(0))}, {Uid: new(uint32(3))}, {Mode: new(uint32(0o400))}} {
				var err error
				predicted, err = own.SetAttributes(ctx, nil, file, change)
				requireErrno(t, err, 0)
			}
			own.requireContent(file, expectedContent)
			if count := recorder.countMutations(file); count != 0 || predicted.MtimeNs != 0 || predicted.UID != 3 || predicted.Mode != syscall.S_IFREG|0o400 {
				t.Errorf("%s: got %+v after %d mutations", ending, predicted, count)
			}
			switch ending {
			case "close":
				requireErrno(t, handle.Flush(ctx, 0), 0)
			case "fsync":
				requireErrno(t, handle.Sync(ctx), 0)
			case "write":
				requireErrno(t, handle.Write(ctx, content[100:], 100), 0)
				if expectedContent, predicted = content, own.lookUpName(directory, name); predicted.MtimeNs == 0 {
					t.Error("a write kept the modification time")
				}
			}
			ignored := cmpopts.IgnoreFields(Attributes{}, "DataVersion", "IsBuffered", "Expiry", "BufferExpiry")
			if difference := cmp.Diff(predicted, other.lookUpName(directory, name), ignored); difference != "" {
				t.Errorf("%s: %s", ending, difference)
			}
			other.requireContent(file, expectedContent)
			requireErrno(t, handle.Release(ctx), 0)
			directory = own.makeDirectory("after " + ending)
		}
	})

	t.Run("precedes later mutations and listings", func(t *testing.T) {
		directory := own.makeDirectory("ordered")
		for _, use := range []func(name string, file uint64){
			func(string, uint64) {
				requireErrno(t, own.RemoveDirectory(ctx, nil, fragment.RootID, "ordered"), syscall.ENOTEMPTY)
			},
			func(name string, _ uint64) {
				_, err := own.MakeNode(ctx, nil, directory, name, syscall.S_IFDIR, 0)
				requireErrno(t, err, syscall.EEXIST)
			},
			func(name string, _ uint64) {
				requireErrno(t, own.Rename(ctx, nil, Name{directory, name}, Name{fragment.RootID, name}, 0), 0)
			},
			func(name string, _ uint64) { requireErrno(t, own.Unlink(ctx, nil, directory, name), 0) },
			func(name string, file uint64) {
				_, err := own.Link(ctx, nil, file, fragment.RootID, name)
				requireErrno(t, err, 0)
			},
			func(_ string, file uint64) {
				requireErrno(t, own.SetXattr(ctx, nil, file, &pb.SetXattr{Name: []byte("user.name")}), 0)
			},
			func(_ string, file uint64) {
				listing, err := own.ListDirectory(ctx, directory)
				if err != nil || !slices.ContainsFunc(listing.Entries, func(entry *pb.Entry) bool { return entry.Child == file }) {
					t.Errorf("got %v and error %v", listing.Entries, err)
				}
			},
		} {
			name, handle := own.createPending(cluster, directory, content)
			use(name, handle.GetFile())
			requireErrno(t, handle.Flush(ctx, 0), 0)
			other.requireContent(handle.GetFile(), content)
			requireErrno(t, handle.Release(ctx), 0)
		}
	})
}

func TestFileLayout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	const dirtyBytes = 3 << 20
	own, other := startVolume(t, cluster, 1, Config{DirtyBytes: dirtyBytes}), startVolume(t, cluster, 1, Config{})
	ctx := t.Context()

	t.Run("dirty bytes stay within the budget although an idle file holds some", func(t *testing.T) {
		const writeLength = 256 << 10
		content := generateBytes(2, 20<<20)
		idle, handle := own.createFile(fragment.RootID, "idle", content[:2<<20-1]), own.createFile(fragment.RootID, "stream", nil)
		for part := range slices.Chunk(content, writeLength) {
			_, err := handle.Append(ctx, part)
			requireErrno(t, err, 0)
			if actual := own.dirtyBytes.Load(); actual > dirtyBytes+writeLength {
				t.Fatalf("got %d dirty bytes", actual)
			}
		}
		requireErrno(t, handle.Release(ctx), 0)
		requireErrno(t, idle.Release(ctx), 0)
		other.requireContent(handle.GetFile(), content)
		if actual := own.dirtyBytes.Load(); actual != 0 {
			t.Errorf("got %d dirty bytes after the close", actual)
		}
	})

	t.Run("scattered writes are compacted", func(t *testing.T) {
		content := generateBytes(3, 1<<20)
		handle := own.createFile(fragment.RootID, "scattered", content)
		for offset := 0; offset < len(content); offset += 2000 {
			content[offset]++
			requireErrno(t, handle.Write(ctx, content[offset:][:1], uint64(offset)), 0)
			if offset%40_000 == 0 {
				requireErrno(t, handle.Sync(ctx), 0)
			}
		}
		requireErrno(t, handle.Release(ctx), 0)
		other.requireContent(handle.GetFile(), content)
		if count := len(other.inspectInode(handle.GetFile()).Slices); count > 100 {
			t.Errorf("got %d slices", count)
		}
	})

	t.Run("truncation ends an allocation", func(t *testing.T) {
		handle := own.createFile(fragment.RootID, "allocated", nil)
		requireErrno(t, handle.Extend(ctx, 1<<20), 0)
		for _, size := range []uint64{1 << 18, 1 << 20} {
			attributes, err := own.SetAttributes(ctx, handle.caller, handle.GetFile(), &pb.SetAttributes{Size: &size})
			if err != nil || attributes.AllocatedBytes > 1<<18 {
				t.Errorf("at size %d, AllocatedBytes is %d with error %v, expected at most %d", size, attributes.AllocatedBytes, err, 1<<18)
			}
		}
		requireErrno(t, handle.Release(ctx), 0)
	})

	t.Run("sparse file", func(t *testing.T) {
		const terabyte = 1 << 40
		handle := own.createFile(fragment.RootID, "sparse", []byte("inline"))
		requireErrno(t, handle.Sync(ctx), 0)
		requireErrno(t, handle.Write(ctx, []byte("far"), terabyte), 0)
		requireErrno(t, handle.Extend(ctx, 2*terabyte), 0)
		requireErrno(t, handle.Extend(ctx, 1), 0)
		requireErrno(t, handle.Write(ctx, []byte("x"), fragment.MaxFileSize), syscall.EFBIG)
		for _, reader := range []*Handle{handle, other.openFile(handle.GetFile(), syscall.O_RDONLY)} {
			for _, test := range [][3]uint64{{unix.SEEK_DATA, 2, 2}, {unix.SEEK_HOLE, 2, 4096}, {unix.SEEK_DATA, 4096, terabyte}, {unix.SEEK_HOLE, terabyte, terabyte + 4096}} {
				if actual, err := reader.Seek(ctx, test[1], int(test[0])); err != nil || actual != test[2] {
					t.Errorf("whence %d from %d gave %d and error %v, expected %d", test[0], test[1], actual, err, test[2])
				}
			}
			_, err := reader.Seek(ctx, terabyte+4096, unix.SEEK_DATA)
			requireErrno(t, err, syscall.ENXIO)
			requireErrno(t, reader.Release(ctx), 0)
		}
		if attributes := other.lookUpName(fragment.RootID, "sparse"); attributes.Size != 2*terabyte || attributes.AllocatedBytes != 9 {
			t.Errorf("got %+v", attributes)
		}
	})

	t.Run("no state outlives its use", func(*testing.T) {
		cluster.WaitUntil("all leases are released", func() bool { return len(own.states.listStates())+len(other.states.listStates()) == 0 })
	})
}

func TestLocksEndAsPOSIXSays(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	own, other, ctx := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 1, Config{}), t.Context()
	first := own.createFile(fragment.RootID, "file", nil)
	second, observer := own.openFile(first.GetFile(), syscall.O_RDONLY), other.openFile(first.GetFile(), syscall.O_RDONLY)
	newLock := func(owner uint64, isFlock bool) *pb.Lock {
		return &pb.Lock{Owner: owner, Type: pb.LockType_LOCK_TYPE_EXCLUSIVE, End: math.MaxUint64, IsFlock: isFlock, Pid: 42}
	}
	requireLocked := func(isFlock, expected bool) {
		t.Helper()
		if conflict, err := observer.FindConflictingLock(ctx, newLock(1, isFlock)); err != nil || (conflict != nil) != expected || conflict.GetPid() != 0 {
			t.Fatalf("got conflict {%v} and error %v, expected one: %v", conflict, err, expected)
		}
	}
	requireErrno(t, first.SetLock(ctx, newLock(1, false), false), 0)
	requireErrno(t, first.SetLock(ctx, newLock(1, true), false), 0)
	requireErrno(t, second.SetLock(ctx, newLock(2, false), false), syscall.EAGAIN)
	requireErrno(t, second.Flush(ctx, 2), 0)
	requireLocked(false, true)
	requireErrno(t, second.Flush(ctx, 1), 0) // Any descriptor of the process releases its fcntl locks.
	requireLocked(false, false)
	requireLocked(true, true)

	requireErrno(t, first.SetLock(ctx, newLock(1, false), false), 0)
	requireErrno(t, second.SetLock(ctx, newLock(1, false), false), 0)
	requireErrno(t, first.Release(ctx), 0) // The kernel may send this late.
	requireLocked(true, false)
	requireLocked(false, true)
	requireErrno(t, second.Release(ctx), 0)
	requireLocked(false, false)
}

func TestUnrecordedLeaseIsReleasedOnRequest(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	own, other := startVolume(t, cluster, 1, Config{}), startVolume(t, cluster, 1, Config{})
	handle := own.createFile(fragment.RootID, "file", []byte("saved"))
	requireErrno(t, handle.Release(t.Context()), 0)
	for _, id := range []uint64{handle.GetFile(), fragment.RootID} {
		_, err := own.sendMutation(t.Context(), newUpdate(nil, &pb.Operation{Fragment: id, Kind: &pb.Operation_AcquireWrite{AcquireWrite: new(pb.AcquireWrite)}}))
		requireErrno(t, err, 0)
	}
	other.requireContent(other.lookUpName(fragment.RootID, "file").ID, []byte("saved"))
}
