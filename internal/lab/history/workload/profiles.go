package workload

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// The profiles of the phase load. Each process runs one.
const (
	// ProfileGeneral uses files, names, attributes and locks with plain calls, and moves them.
	ProfileGeneral = "general"
	// ProfileMethods reads and writes with every system call, and keeps replaced files open.
	ProfileMethods = "methods"
	// ProfileMappings is ProfileMethods through mappings. Its process has one client, because a
	// page fault blocks the garbage collector and with it every other goroutine.
	ProfileMappings = "mappings"
	// ProfileLocks updates counters under locks that it holds long enough to lose them in a fault.
	ProfileLocks = "locks"
	// ProfileSharedLocks reads counters under shared locks, which mounts grant by themselves, and updates them rarely.
	ProfileSharedLocks = "shared-locks"
	// ProfileSiblings overwrites and reads the few small files of one directory from all mounts.
	ProfileSiblings = "siblings"
	// ProfileAppendFlag appends with RWF_APPEND through descriptors without O_APPEND, beside plain appends.
	ProfileAppendFlag = "rwf-append"
	// ProfileSealing seals, snapshots, copies and unseals trees while it appends to their files and reads them.
	ProfileSealing = "sealing"
	// ProfileAccess changes ACLs while the users that they name open the files.
	ProfileAccess = "access"
)

var loadsByProfile = map[string]func(*client, context.Context){
	ProfileGeneral: (*client).runGeneralLoad, ProfileMethods: (*client).runMethodLoad,
	ProfileMappings: (*client).runMethodLoad, ProfileLocks: (*client).runLockLoad, ProfileSiblings: (*client).runSiblingLoad,
	ProfileAppendFlag: (*client).runAppendFlagLoad, ProfileSealing: (*client).runSealingLoad, ProfileSharedLocks: (*client).runSharedLockLoad,
	ProfileAccess: (*client).runAccessLoad,
}

// ListProfileNames returns the names of all profiles.
func ListProfileNames() []string { return slices.Sorted(maps.Keys(loadsByProfile)) }

// CheckProfileNames returns an error for the first name that is not a profile.
func CheckProfileNames(names []string) error {
	for _, name := range names {
		if loadsByProfile[name] == nil {
			return fmt.Errorf("unknown profile %q; the profiles are %v", name, ListProfileNames())
		}
	}
	return nil
}

// ListMethodUses returns the keys of check.Verdict.MethodCounts that all profiles together produce on this machine.
func ListMethodUses() []string {
	uses := []string{
		"read mmap", "read mmap_private", "read sendfile", "read splice", "read copy_file_range", "read aio",
		"write mmap", "write pwritev2", "write aio", "append pwritev2", "append aio",
	}
	if hasIOUring() {
		uses = append(uses, "read io_uring", "write io_uring", "append io_uring")
	}
	return uses
}

func (c *client) runLoad(ctx context.Context) error {
	loadsByProfile[c.options.Profile](c, ctx)
	c.closeHandles()
	return nil
}

// runMethodLoad runs random steps of ProfileMethods or ProfileMappings until ctx ends.
func (c *client) runMethodLoad(ctx context.Context) {
	for ctx.Err() == nil {
		switch a, percentile := c.chooseArea(), c.random.IntN(100); {
		case percentile < 35:
			c.useOverwrittenFile(a.overwritten[c.random.IntN(len(a.overwritten))])
		case percentile < 55 && c.options.Profile == ProfileMethods:
			c.useResizedFile(a.resized)
		case percentile < 70:
			c.useSlots(a.slots)
		case percentile < 90:
			c.useJournal(a.journal)
		default:
			c.usePublishedFile(a.published)
		}
		time.Sleep(c.drawPause(2 * c.options.ThinkTime))
	}
}

// runSiblingLoad opens a file for each read or write until ctx ends. An open fetches the file's
// siblings too, while other mounts of the same site hold their write leases.
func (c *client) runSiblingLoad(ctx context.Context) {
	for ctx.Err() == nil {
		o := c.layout.shared.siblings[c.random.IntN(siblingCount)]
		if c.drawMutation(o, 25) {
			c.writeBlocks(o, os.O_WRONLY, &history.Operation{Kind: history.KindWrite, Count: c.drawLength(o.maxBlocks)})
		} else {
			c.readBlocks(o, os.O_RDONLY, 0, o.maxBlocks)
		}
		c.closeHandles()
		time.Sleep(c.drawPause(c.options.ThinkTime))
	}
}

func (c *client) runAppendFlagLoad(ctx context.Context) {
	for ctx.Err() == nil {
		c.useJournal(c.chooseArea().flagJournal)
		time.Sleep(c.drawPause(2 * c.options.ThinkTime))
	}
}

// drawReadMethod returns a method that the client's profile and target support.
func (c *client) drawReadMethod() history.Method {
	if c.options.Profile == ProfileMappings {
		return c.drawMethod(history.MethodSharedMapping, history.MethodPrivateMapping)
	}
	return c.drawMethod(history.MethodPlain, history.MethodSendfile, history.MethodSplice, history.MethodCopyFileRange, history.MethodAIO, history.MethodIOUring)
}

func (c *client) drawWriteMethod() history.Method {
	if c.options.Profile == ProfileMappings {
		return history.MethodPlain
	}
	return c.drawMethod(history.MethodPlain, history.MethodVectored, history.MethodAIO, history.MethodIOUring)
}

func (c *client) drawMethod(methods ...history.Method) history.Method {
	method := methods[c.random.IntN(len(methods))]
	if c.IsGoClient || method == history.MethodIOUring && !hasIOUring() {
		return history.MethodPlain
	}
	return method
}

// drawMutation is drawChance, but false while the client backs off after a failed mutation of o.
func (c *client) drawMutation(o *object, percent int) bool {
	if c.options.Profile == ProfileMappings {
		percent /= 4 // A mount has one such client, and a mutation takes as long as many reads.
	}
	return c.drawChance(percent) && time.Now().After(c.retryTimes[o])
}
