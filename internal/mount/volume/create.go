package volume

import (
	"context"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/filebuffer"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

const (
	permissionMask = 0o7777
	// A new fragment has this fence, if it was created with its write lease, and this data version.
	firstFence       = 1
	firstDataVersion = 1
)

// Create creates a regular file and opens it with the open(2) flags. It fails with EEXIST if name
// exists, whatever flags says.
func (volume *Volume) Create(ctx context.Context, caller *pb.Credentials, directory uint64, name string, mode uint32, flags int) (Entry, *Handle, error) {
	unlock, err := volume.names.lockNames(ctx, Name{directory, name})
	if err != nil {
		return Entry{}, nil, err
	}
	defer unlock()
	if volume.cleanupSlots.Acquire(ctx, 1) != nil {
		return Entry{}, nil, session.NewInterruptError(ctx)
	}
	defer volume.cleanupSlots.Release(1)
	if err := volume.checkOpen(); err != nil {
		return Entry{}, nil, err
	}
	create := &pb.Create{Directory: directory, Name: []byte(name), Mode: syscall.S_IFREG | mode&permissionMask, AcquireWrite: isWritable(flags)}
	if create.AcquireWrite {
		if entry, handle := volume.createBuffered(ctx, caller, create, flags); handle != nil {
			return entry, handle, nil
		}
	}
	reply, entry, err := volume.sendCreate(ctx, caller, create)
	if err != nil {
		return Entry{}, nil, err
	}
	handle := volume.newHandle(caller, reply.Created, flags)
	if grant := session.FindGrant(reply, reply.Created); create.AcquireWrite && volume.isWriterOf(grant.GetInode(), firstFence) {
		volume.getFileWriter(handle.state).adoptFirstLease()
		entry.Attributes = buildAttributes(session.View{Inode: grant.Inode}, new(filebuffer.Buffer))
	} else if entry.Attributes, err = volume.getResultAttributes(ctx, reply, reply.Created); err != nil {
		handle.closeState()
		return Entry{}, nil, err
	}
	return entry, handle, nil
}

// sendCreate returns an Entry without attributes. The caller has locked the name.
func (volume *Volume) sendCreate(ctx context.Context, caller *pb.Credentials, create *pb.Create) (*pb.Reply, Entry, error) {
	name := Name{create.Directory, string(create.Name)}
	if err := volume.commitCreate(name); err != nil {
		return nil, Entry{}, err
	}
	reply, err := volume.sendMutation(ctx, &pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Create{Create: create}})
	if err != nil {
		return nil, Entry{}, err
	}
	return reply, volume.finishAddition(name, reply.Created), nil
}

// finishAddition counts the addition of name, and returns its Entry without attributes.
func (volume *Volume) finishAddition(name Name, child uint64) Entry {
	volume.countEntryChange(name.Directory, child)
	if view, isCached := volume.session.Peek(name.Directory, session.Query{Name: name.Name}); isCached && view.Entry.GetChild() == child {
		return Entry{Expiry: view.Expiry}
	}
	volume.entryGuesses.recordEntry(name, child)
	return Entry{}
}

func (volume *Volume) createClosed(ctx context.Context, caller *pb.Credentials, create *pb.Create) (Entry, error) {
	unlock, err := volume.names.lockNames(ctx, Name{create.Directory, string(create.Name)})
	if err != nil {
		return Entry{}, err
	}
	defer unlock()
	reply, entry, err := volume.sendCreate(ctx, caller, create)
	if err == nil {
		entry.Attributes, err = volume.getResultAttributes(ctx, reply, reply.Created)
	}
	return entry, err
}

// MakeNode is mknod, and mkdir if mode has S_IFDIR.
func (volume *Volume) MakeNode(ctx context.Context, caller *pb.Credentials, directory uint64, name string, mode, rdev uint32) (Entry, error) {
	if mode&syscall.S_IFMT == 0 {
		mode |= syscall.S_IFREG
	}
	entry, err := volume.createClosed(ctx, caller, &pb.Create{Directory: directory, Name: []byte(name), Mode: mode, Rdev: rdev})
	if err == nil && fragment.IsDirectory(entry.Attributes.ID) {
		volume.creates.recordNewDirectory(entry.Attributes.ID, clock.Now())
	}
	return entry, err
}

// MakeSymlink creates a symbolic link to target.
func (volume *Volume) MakeSymlink(ctx context.Context, caller *pb.Credentials, directory uint64, name, target string) (Entry, error) {
	switch {
	case target == "":
		return Entry{}, syscall.ENOENT
	case len(target) > fragment.MaxSymlinkLength:
		return Entry{}, syscall.ENAMETOOLONG
	case strings.Contains(target, "\x00"):
		return Entry{}, syscall.EINVAL
	}
	create := &pb.Create{Directory: directory, Name: []byte(name), Mode: syscall.S_IFLNK | 0o777, SymlinkTarget: []byte(target)}
	entry, err := volume.createClosed(ctx, caller, create)
	if err == nil {
		volume.session.SetContent(entry.Attributes.ID, firstDataVersion, create.SymlinkTarget)
	}
	return entry, err
}

// Link adds name in directory as a hard link to file.
func (volume *Volume) Link(ctx context.Context, caller *pb.Credentials, file, directory uint64, name string) (Entry, error) {
	if fragment.IsDirectory(file) {
		return Entry{}, syscall.EPERM
	}
	if caller = caller.CloneVT(); caller != nil {
		caller.MayLinkAnyFile = !procfs.AreHardLinksProtected()
	}
	added := Name{directory, name}
	var entry Entry
	err := volume.changeNames(ctx, []Name{added}, func(current []nameState, _ bool) error {
		if current[0].entry.Child != 0 {
			return syscall.EEXIST
		}
		attributes, err := volume.GetAttributes(ctx, file)
		if err != nil {
			return err
		}
		link := &pb.Link{Directory: directory, Entry: &pb.Entry{Name: []byte(name), Child: file, FileType: attributes.Mode & syscall.S_IFMT}}
		reply, err := volume.mutateCreated(ctx, file, &pb.Mutation{Credentials: caller, Kind: &pb.Mutation_Link{Link: link}})
		if err != nil {
			return err
		}
		entry = volume.finishAddition(added, file)
		entry.Attributes, err = volume.getResultAttributes(ctx, reply, file)
		return err
	})
	return entry, err
}
