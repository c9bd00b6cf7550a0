package fusefs

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/guhl-pictures/roamfs/internal/mount/kernelcache"
)

// In WAL mode, SQLite's connections share an index of the log, and their write lock, in the file "-shm". Only a connection that is alone
// rebuilds it. A loss in either file is reported to some of them at most, and the others would overwrite commits or copy a hole
// into the database. So none may change the log or the database until all have closed (journal/bugs/755-write-ahead-log-after-loss.md).

var errLogInvalid = fmt.Errorf("writes or locks of the SQLite database's -wal or -shm were lost while it has had connections: %w", syscall.EIO)

// listLogChecks returns the preconditions for a change of name, if that is a database or its log, and the caller has locked the database.
func (fs *fileSystem) listLogChecks(name kernelcache.Name, isCaller func(*sharedLock) bool) (checks []func() error) {
	database := strings.TrimSuffix(name.Name, "-wal")
	findFile := func(suffix string) uint64 {
		return fs.cache.GetDentryNodeID(kernelcache.Name{DirectoryNodeID: name.DirectoryNodeID, Name: database + suffix})
	}
	locks := fs.journals.listLocks(findFile(""))
	if len(locks) == 0 || findFile("-wal") == 0 || !slices.ContainsFunc(locks, isCaller) {
		return nil
	}
	for _, file := range []uint64{findFile("-wal"), findFile("-shm")} {
		checks = append(checks, func() error {
			if fs.backend.GetLossTime(file) > locks[0].firstLockTime {
				return errLogInvalid
			}
			return nil
		})
	}
	return checks
}
