package fusefs

import (
	"maps"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// A successor inherits what the mount has recorded about threads and processes, where a later result depends on that.

func (fs *fileSystem) exportCallers() *pb.FileSystemState {
	state := &pb.FileSystemState{JournalEventCount: fs.journals.eventCount.Load(), JournalRefusals: map[uint32]uint64{}}
	for _, thread := range fs.journals.refusals.Keys() {
		state.JournalRefusals[thread], _ = fs.journals.refusals.Peek(thread) // No request removes it any more.
	}
	for key, value := range fs.requiredChildren.Range {
		user, required := key.(directoryUser), value.(requiredChild)
		state.RequiredChildren = append(state.RequiredChildren, &pb.RequiredChild{Directory: user.directory, Thread: user.thread, Handle: required.handle, Child: required.child})
	}
	fs.retries.mutex.Lock()
	for thread, retry := range fs.retries.retries {
		state.Retries = append(state.Retries, &pb.ThreadRetry{Thread: thread, Name: []byte(retry.name), AgeNs: int64(time.Since(retry.staleTime))})
	}
	fs.retries.mutex.Unlock()
	fs.repositories.mutex.Lock()
	defer fs.repositories.mutex.Unlock()
	for process, user := range fs.repositories.processes {
		state.RepositoryUsers = append(state.RepositoryUsers, &pb.RepositoryUser{
			Process: process, StartTime: user.startTime, Executable: []byte(user.executable), IsRefused: maps.Clone(user.isRefused),
		})
	}
	return state
}

func (fs *fileSystem) importCallers(state *pb.FileSystemState) {
	fs.journals.eventCount.Store(state.JournalEventCount)
	for thread, eventNumber := range state.JournalRefusals {
		fs.journals.refusals.Add(thread, eventNumber)
	}
	for _, required := range state.RequiredChildren {
		fs.requiredChildren.Store(directoryUser{required.Directory, required.Thread}, requiredChild{required.Handle, required.Child})
	}
	for _, exported := range state.Retries {
		fs.retries.retries[exported.Thread] = retry{time.Now().Add(-time.Duration(exported.AgeNs)), string(exported.Name)}
	}
	fs.repositories.processes = map[uint32]*repositoryUser{}
	for _, exported := range state.RepositoryUsers {
		user := &repositoryUser{startTime: exported.StartTime, executable: string(exported.Executable), isRefused: map[uint64]bool{}}
		maps.Copy(user.isRefused, exported.IsRefused)
		fs.repositories.processes[exported.Process] = user
		if exported.HasPartialRefs {
			fs.terminateMarkedGit(exported)
		}
		if slices.Contains(slices.Collect(maps.Values(user.isRefused)), true) {
			fs.repositories.hasRefusals.Store(true)
		}
	}
}

// exportLocks returns those that were taken through handle.
func (checks *journalChecks) exportLocks(file uint64, handle Handle) (exported []*pb.DatabaseLock) {
	checks.mutex.RLock()
	defer checks.mutex.RUnlock()
	for _, lock := range checks.locks[file] {
		if lock.handle == handle {
			exported = append(exported, &pb.DatabaseLock{
				Owner: lock.owner, Thread: lock.thread, Process: lock.process, EventNumber: lock.eventNumber.Load(), FirstLockTime: int64(lock.firstLockTime),
				IsVerified: lock.isVerified.Load(), IsJournalKnown: lock.isJournalKnown.Load(), RecoveringThread: lock.recoveringThread.Load(),
				UpgradeNumber: lock.upgradeNumber, IsUnlocked: lock.isUnlocked,
			})
		}
	}
	return exported
}

func (checks *journalChecks) importLocks(file uint64, handle Handle, locks []*pb.DatabaseLock) {
	for _, exported := range locks {
		lock := &sharedLock{
			handle: handle, owner: exported.Owner, thread: exported.Thread, process: exported.Process, firstLockTime: clock.Instant(exported.FirstLockTime),
			upgradeNumber: exported.UpgradeNumber, isUnlocked: exported.IsUnlocked,
		}
		lock.eventNumber.Store(exported.EventNumber)
		lock.isVerified.Store(exported.IsVerified)
		lock.isJournalKnown.Store(exported.IsJournalKnown)
		lock.recoveringThread.Store(exported.RecoveringThread)
		if checks.locks[file] == nil {
			checks.locks[file] = map[uint64]*sharedLock{}
		}
		checks.locks[file][lock.owner] = lock
	}
}

// terminateMarkedGit ends a process that a predecessor of format 4 has marked in place of terminateMisledGit.
func (fs *fileSystem) terminateMarkedGit(user *pb.RepositoryUser) {
	thread := procfs.Thread(user.Process)
	if startTime, err := thread.ReadStartTime(); err == nil && startTime == user.StartTime {
		fs.logger.Warn("terminated a Git process, which has taken an unreachable path for a missing one", "thread", user.Process, "error", thread.Terminate())
	}
}
