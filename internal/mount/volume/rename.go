package volume

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// nameState is an entry of directory. Its child is 0 for a missing name.
type nameState struct {
	directory uint64
	entry     *pb.Entry
}

// changeNames locks names and calls change with their states. It repeats that with uncached ones while the mutation of
// change meets a conflict, and once after EPERM: a directory that has become sticky needs other claims of ownership.
func (volume *Volume) changeNames(ctx context.Context, names []Name, change func(current []nameState, isRetry bool) error) error {
	unlock, err := volume.names.lockNames(ctx, names...)
	if err != nil {
		return err
	}
	defer unlock()
	if guessed := volume.guessNames(ctx, names); guessed != nil {
		err := change(guessed, false)
		if err == nil || session.IsOutcomeUnknown(err) { // Any other error has had no effect, and may come from a wrong guess.
			return err
		}
	}
	for attempt := 0; ; attempt++ {
		current := make([]nameState, len(names))
		for index, name := range names {
			if current[index], err = volume.readCommittedEntry(ctx, name, attempt > 0); err != nil {
				return err
			}
		}
		if err := change(current, attempt > 0); !errors.Is(err, session.ErrConflict) && (attempt > 0 || !errors.Is(err, syscall.EPERM)) {
			return err
		}
		for _, name := range names {
			volume.session.Forget(name.Directory)
		}
		if err := waitBeforeRetry(ctx, attempt); err != nil {
			return err
		}
	}
}

func (volume *Volume) readCommittedEntry(ctx context.Context, name Name, isUncached bool) (nameState, error) {
	if err := volume.commitCreate(name); err != nil {
		return nameState{}, err
	}
	view, err := volume.session.Read(ctx, name.Directory, session.Query{Name: name.Name, Uncached: isUncached})
	return nameState{name.Directory, cmp.Or(view.Entry, &pb.Entry{Name: []byte(name.Name)})}, err
}

// mutateRemoving sends a mutation that removes a link of child, which may be 0. A directory is kept
// free of buffered creates meanwhile.
func (volume *Volume) mutateRemoving(ctx context.Context, mutation *pb.Mutation, child uint64) error {
	if fragment.IsDirectory(child) {
		state := volume.states.retainState(child)
		defer volume.states.releaseState(state)
		writer := volume.getDirectoryWriter(state)
		writer.operation.Lock()
		defer writer.operation.Unlock()
		if err := writer.releaseLease(); err != nil {
			return err
		}
	} else if volume.states.isOpen(volume.states.findState(child)) {
		mutation.OpenFile = child
	}
	_, err := volume.sendMutation(ctx, mutation)
	if err == nil {
		volume.countEntryChange(fragment.ListAffected(mutation)[0], mutation.GetRename().GetSource().GetChild())
	}
	return err
}

// Unlink removes a name that is not a directory.
func (volume *Volume) Unlink(ctx context.Context, caller *pb.Credentials, directory uint64, name string) error {
	return volume.removeName(ctx, caller, Name{directory, name}, false)
}

// RemoveDirectory removes an empty directory.
func (volume *Volume) RemoveDirectory(ctx context.Context, caller *pb.Credentials, directory uint64, name string) error {
	return volume.removeName(ctx, caller, Name{directory, name}, true)
}

func (volume *Volume) removeName(ctx context.Context, caller *pb.Credentials, name Name, isDirectory bool) error {
	return volume.changeNames(ctx, []Name{name}, func(current []nameState, _ bool) error {
		child := current[0].entry.Child
		switch {
		case child == 0, !isRequiredChild(ctx, child):
			return syscall.ENOENT
		case isDirectory && !fragment.IsDirectory(child):
			return volume.chooseRemovalError(ctx, caller, syscall.ENOTDIR, current...)
		case !isDirectory && fragment.IsDirectory(child):
			return volume.chooseRemovalError(ctx, caller, syscall.EISDIR, current...)
		}
		if err := volume.checkRemovedChild(ctx, child); err != nil {
			return err
		}
		claimant, err := volume.claimOwnership(ctx, caller, current...)
		if err != nil {
			return err
		}
		if claimant != nil && !isDirectory {
			claimant.LockedFile = volume.findLockedFile(ctx, uint32(claimant.Process), name, child)
		}
		remove := &pb.Remove{Directory: name.Directory, Entry: current[0].entry}
		if remove.ChildVersion, err = volume.fetchRequiredVersion(ctx, child); err != nil {
			return err
		}
		err = volume.mutateRemoving(ctx, &pb.Mutation{Credentials: claimant, Kind: &pb.Mutation_Remove{Remove: remove}}, child)
		return volume.chooseRemovalError(ctx, caller, err, current...)
	})
}

// Rename is renameat2. flags is 0, unix.RENAME_NOREPLACE or unix.RENAME_EXCHANGE.
func (volume *Volume) Rename(ctx context.Context, caller *pb.Credentials, source, target Name, flags uint32) error {
	if flags != 0 && flags != unix.RENAME_NOREPLACE && flags != unix.RENAME_EXCHANGE {
		return syscall.EINVAL
	}
	return volume.changeNames(ctx, []Name{source, target}, func(current []nameState, isRetry bool) error {
		if source == target { // Another mount can replace the name between its two reads.
			current[1] = current[0]
		}
		rename := &pb.Rename{
			SourceDirectory: source.Directory, Source: current[0].entry, TargetDirectory: target.Directory, Target: current[1].entry,
			Exchange: flags == unix.RENAME_EXCHANGE, ReplacesAnyFile: flags == 0 && !fragment.IsDirectory(current[0].entry.Child),
		}
		moved, replaced := rename.Source.Child, rename.Target.Child
		switch {
		case moved == 0, replaced == 0 && rename.Exchange, !isRequiredChild(ctx, moved):
			return syscall.ENOENT
		case moved == replaced && source != target:
			if err := volume.checkHardLinks(ctx, moved, source, target); err != nil || flags != unix.RENAME_NOREPLACE {
				return err
			}
			return syscall.EEXIST
		case replaced != 0 && flags == unix.RENAME_NOREPLACE:
			return syscall.EEXIST
		case moved == replaced:
			return nil
		case moved == target.Directory, rename.Exchange && replaced == source.Directory:
			return syscall.EINVAL
		case replaced == source.Directory:
			return syscall.ENOTEMPTY
		}
		if fragment.ReparentsDirectory(rename) {
			if err := volume.listAncestors(ctx, rename, isRetry); err != nil {
				return err
			}
		}
		if rename.Exchange {
			replaced = 0
		} else if err := volume.checkRemovedChild(ctx, replaced); err != nil {
			return err
		}
		claimant, err := volume.claimOwnership(ctx, caller, current...)
		if err != nil {
			return err
		}
		err = volume.sendRename(ctx, rename, func(rename *pb.Rename) error {
			return volume.mutateRemoving(ctx, &pb.Mutation{Credentials: claimant, Kind: &pb.Mutation_Rename{Rename: rename}}, replaced)
		})
		return volume.chooseRenameError(ctx, caller, err, rename, current)
	})
}

// checkHardLinks returns session.ErrConflict unless file has both names at once. The reads of two entries
// can straddle another mount's rename.
func (volume *Volume) checkHardLinks(ctx context.Context, file uint64, source, target Name) error {
	links, err := volume.GetLinks(ctx, file)
	if errors.Is(err, syscall.ESTALE) || err == nil && (!links[source] || !links[target]) {
		return session.ErrConflict
	}
	return err
}

type removedChildKey struct{}

// WithRemovedChild returns a context for the removal or replacement of a name that the kernel has resolved to child.
// A success makes the kernel treat a directory as deleted, so the call fails with ESTALE if that has another name by now.
func WithRemovedChild(ctx context.Context, child uint64) context.Context {
	return context.WithValue(ctx, removedChildKey{}, child)
}

// checkRemovedChild takes the current child of the name, which the mutation requires.
func (volume *Volume) checkRemovedChild(ctx context.Context, child uint64) error {
	resolved, _ := ctx.Value(removedChildKey{}).(uint64)
	if resolved == child || !fragment.IsDirectory(resolved) {
		return nil
	}
	switch links, err := volume.GetLinks(ctx, resolved); {
	case len(links) > 0:
		return syscall.ESTALE
	case !errors.Is(err, syscall.ESTALE):
		return err
	}
	return nil
}

// listAncestors sets the ancestor lists of rename, from which the owner detects a cycle. It extends
// them in turns, so that it reads few directories above the common ancestor.
func (volume *Volume) listAncestors(ctx context.Context, rename *pb.Rename, isUncached bool) error {
	rename.SourceAncestors, rename.TargetAncestors = []uint64{rename.SourceDirectory}, []uint64{rename.TargetDirectory}
	for own, other := &rename.SourceAncestors, &rename.TargetAncestors; ; own, other = other, own {
		highest := (*own)[len(*own)-1]
		if highest == fragment.RootID {
			continue
		}
		view, err := volume.session.Read(ctx, highest, session.Query{Uncached: isUncached, IsExact: true})
		switch {
		case err != nil:
			return err
		case len(view.Inode.Links) == 0:
			return syscall.ENOENT
		case len(*own) == fragment.MaxAncestorCount:
			return syscall.ENAMETOOLONG
		}
		parent := view.Inode.Links[0].Directory
		if slices.Contains(*own, parent) {
			return session.ErrConflict // The links were read at different times.
		}
		*own = append(*own, parent)
		if index := slices.Index(*other, parent); index >= 0 {
			*other = (*other)[:index+1]
			return nil
		}
	}
}
