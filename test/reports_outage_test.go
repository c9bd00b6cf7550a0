package test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history/check"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func (r *scenarioRun) controlNodes(action sim.Action, ids ...string) (err error) {
	for _, id := range ids {
		err = errors.Join(err, r.cluster.ControlProcess(sim.KindNode, id, action))
	}
	return err
}

func (r *scenarioRun) restartMount(mountID string) error {
	return errors.Join(r.cluster.ControlProcess(sim.KindMount, mountID, sim.ActionKill), r.cluster.ControlProcess(sim.KindMount, mountID, sim.ActionStart))
}

// https://github.com/cubefs/cubefs/issues/3373
//
// One writer closes its file and the mount of the other dies. requireOrphansAreFreed checks both files.
func checkWriterSurvivesUnlink(r *scenarioRun) error {
	writeAndUnlink := func(mountID string, finish func(*os.File) error) error {
		file, err := r.createAndOpen(mountID, nil, mountID, os.O_RDWR)
		if err != nil {
			return err
		}
		defer file.Close()
		var expected []byte
		write := func(round int) error {
			time.Sleep(20 * time.Millisecond)
			content := generateContent(uint64(round), 20_000)
			expected = append(expected, content...)
			return errors.Join(writeAt(file, content, len(expected)-len(content)), file.Sync())
		}
		r.startFault()
		err = runConcurrently(func() error { return r.repeatRounds(30, write) }, func() error {
			time.Sleep(200 * time.Millisecond)
			return r.callAtB(func() error { return syscall.Unlink(r.getPath(mountB, mountID)) })
		})
		return errors.Join(err, write(0), checkOpenContent(file, expected), r.expectExistence(false, mountA, mountID), finish(file))
	}
	return runConcurrently(
		func() error { return writeAndUnlink(mountA, (*os.File).Close) },
		func() error {
			return writeAndUnlink(orphanWriterMount, func(*os.File) error { return r.restartMount(orphanWriterMount) })
		})
}

// https://github.com/seaweedfs/seaweedfs/issues/4485
func checkCloseReportsOutage(r *scenarioRun) error {
	var writers, readers []func() error
	for index, size := range []int{100, 100, 200_000, 200_000} {
		name, content, isSaved := fmt.Sprint("f", index), generateContent(uint64(index), size), false
		file, err := r.createAndOpen(name, nil, storageOutageMount, os.O_WRONLY)
		if err != nil {
			return err
		}
		defer file.Close()
		// The first write takes the write lease, so that the second can succeed without storage.
		if err := writeAt(file, content[:1], 0); err != nil {
			return err
		}
		writers = append(writers, func() (err error) {
			isSaved, err = writeAndClose(file, content, index%2 == 1)
			return err
		})
		readers = append(readers, func() error {
			return retryRefusals(func() error {
				if !isSaved {
					return statPath(r.getPath(storageOutageMount, name))
				}
				return harness.CheckContent(r.getPath(mountB, name), content)
			})
		})
	}
	r.startFault()
	return errors.Join(
		r.controlNodes(sim.ActionKill, "london-1", "london-2"), runConcurrently(writers...),
		r.controlNodes(sim.ActionKill, "london-3"), r.controlNodes(sim.ActionStart, "london-1", "london-2", "london-3"),
		r.restartMount(storageOutageMount), runConcurrently(readers...))
}

// writeAndClose reports whether the write and the last close succeeded. It fails if a call is slow
// or has an unexpected error. As a shell does, it may first close a duplicate and ignore the result.
func writeAndClose(file *os.File, content []byte, isDuplicated bool) (isSaved bool, err error) {
	errs := []error{limitDuration(func() error { return writeAt(file, content, 0) }), nil, nil}
	if isDuplicated {
		duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return false, err
		}
		errs[1] = limitDuration(func() error { return unix.Close(duplicate) })
	}
	errs[2] = limitDuration(file.Close)
	isSaved = errs[0] == nil && errs[2] == nil
	return isSaved, errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, syscall.EHOSTUNREACH) })...)
}

// https://github.com/juicedata/juicefs/pull/7340
func checkLocksEndWithMount(r *scenarioRun) error {
	lockTypes := map[bool]int16{false: unix.F_RDLCK, true: unix.F_WRLCK}
	buildRecordLock := func(command, waitCommand int) func(*os.File, bool, bool) error {
		return func(file *os.File, isExclusive, wait bool) error {
			return unix.FcntlFlock(file.Fd(), map[bool]int{false: command, true: waitCommand}[wait], &unix.Flock_t{Type: lockTypes[isExclusive]})
		}
	}
	var waiters []func() error
	for name, lock := range map[string]func(file *os.File, isExclusive, wait bool) error{
		"fcntl": buildRecordLock(unix.F_SETLK, unix.F_SETLKW),
		"ofd":   buildRecordLock(unix.F_OFD_SETLK, unix.F_OFD_SETLKW),
		"flock": func(file *os.File, isExclusive, wait bool) error {
			return unix.Flock(int(file.Fd()), map[bool]int{false: unix.LOCK_SH, true: unix.LOCK_EX}[isExclusive]|map[bool]int{false: unix.LOCK_NB}[wait])
		},
	} {
		holder, err := r.createAndOpen(name, nil, lockHolderMount, os.O_RDWR)
		if err != nil {
			return err
		}
		defer holder.Close()
		waiter, err := os.OpenFile(r.getPath(mountB, name), os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer waiter.Close()
		if holderErr, waiterErr := lock(holder, false, false), lock(waiter, true, false); holderErr != nil || !errors.Is(waiterErr, syscall.EAGAIN) {
			return fmt.Errorf("%s: the shared and the exclusive lock return %w and %w, expected success and EAGAIN", name, holderErr, waiterErr)
		}
		waiters = append(waiters, func() error {
			err := error(syscall.EINTR)
			for errors.Is(err, syscall.EINTR) || r.condition == acrossPartition && errors.Is(err, syscall.EHOSTUNREACH) {
				time.Sleep(20 * time.Millisecond)
				err = lock(waiter, true, true)
			}
			return os.NewSyscallError(name, err)
		})
	}
	r.startFault()
	return errors.Join(r.restartMount(lockHolderMount), runConcurrently(waiters...))
}

// https://github.com/ceph/ceph/pull/21065
func checkEvictedMountRefuses(r *scenarioRun) error {
	content, otherSites := []byte("content"), []string{"vancouver", "tokyo", "london"}
	var files []*os.File
	for _, mountID := range []string{evictedMount, unmountedMount} {
		file, err := r.createAndOpen(mountID, content, mountID, os.O_RDWR)
		if err != nil {
			return err
		}
		defer file.Close()
		if err := checkOpenContent(file, content); err != nil {
			return err
		}
		files = append(files, file)
	}
	r.startFault()
	err := r.changeLinks("montreal", otherSites, sim.LinkChange{IsDown: new(true)})
	time.Sleep(check.RefusalLimit)
	for _, file := range files {
		for name, call := range map[string]func() error{
			"read":  func() error { return checkOpenContent(file, content) },
			"write": func() error { return writeAt(file, content, 1) },
			"fstat": func() error { _, err := file.Stat(); return err },
			"stat":  func() error { return statPath(file.Name()) },
		} {
			if callErr := limitDuration(call); !errors.Is(callErr, syscall.EHOSTUNREACH) {
				err = errors.Join(err, fmt.Errorf("%s of %s returns %w, expected EHOSTUNREACH", name, file.Name(), callErr))
			}
		}
	}
	err = errors.Join(err, files[1].Close(), r.terminateMount(unmountedMount))
	<-r.healed
	return errors.Join(err, r.changeLinks("montreal", otherSites, sim.LinkChange{IsDown: new(false)}),
		retryRefusals(func() error { return harness.CheckContent(files[0].Name(), content) }),
		r.cluster.ControlProcess(sim.KindMount, unmountedMount, sim.ActionStart))
}

// terminateMount sends SIGTERM to a mount's process, and waits until it has exited and its mount point fails calls.
func (r *scenarioRun) terminateMount(mountID string) error {
	status, err := r.cluster.GetStatus()
	if err != nil {
		return err
	}
	for _, site := range status.Sites {
		for _, mount := range site.Mounts {
			if mount.ID != mountID || mount.PID == 0 {
				continue
			}
			err := syscall.Kill(mount.PID, syscall.SIGTERM)
			for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); err = syscall.Kill(mount.PID, 0) {
				time.Sleep(50 * time.Millisecond)
			}
			if entries, listErr := os.ReadDir(mount.Path); err == nil || !errors.Is(listErr, syscall.ENOTCONN) {
				return fmt.Errorf("%s has not stopped after SIGTERM: its listing has %d entries and the error %w, expected ENOTCONN", mountID, len(entries), listErr)
			}
			return nil
		}
	}
	return fmt.Errorf("%s is not running", mountID)
}
