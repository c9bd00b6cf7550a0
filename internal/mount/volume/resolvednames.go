package volume

import (
	"context"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/session"
	"github.com/guhl-pictures/roamfs/internal/protocol/fragment"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

type resolvedFilesKey struct{}

// WithResolvedFiles returns a context for a rename without flags, whose source and target the kernel has just resolved to moved
// and to replaced, which may be 0. In directories without a lease, that saves a request for each name. The
// mutation states the children that it expects, so a wrong one costs only a second attempt.
func WithResolvedFiles(ctx context.Context, moved, replaced uint64) context.Context {
	if moved == 0 || moved == replaced || fragment.IsDirectory(moved) || fragment.IsDirectory(replaced) {
		return ctx
	}
	return context.WithValue(ctx, resolvedFilesKey{}, []uint64{moved, replaced})
}

// guessNames returns the states of names that WithResolvedFiles has given. It returns nil without those, or if a lease has one of the names.
func (volume *Volume) guessNames(ctx context.Context, names []Name) (guessed []nameState) {
	children, _ := ctx.Value(resolvedFilesKey{}).([]uint64)
	if len(children) != len(names) || names[0] == names[1] {
		return nil
	}
	for index, name := range names {
		if _, isCached := volume.session.Peek(name.Directory, session.Query{Name: name.Name}); isCached {
			return nil
		}
		entry := &pb.Entry{Name: []byte(name.Name), Child: children[index]}
		if entry.Child != 0 {
			retained, _ := volume.session.GetRetained(entry.Child)
			if retained == nil {
				return nil
			}
			entry.FileType = retained.Mode & syscall.S_IFMT
		}
		guessed = append(guessed, nameState{name.Directory, entry})
	}
	return guessed
}
