package fusefs

import (
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/guhl-pictures/roamfs/internal/mount/fusedev"
	"github.com/guhl-pictures/roamfs/internal/mount/procfs"
)

// A read needs no inspection if its process has no mapping that a drop can take from it. The kernel reports no mmap(2), but drops the
// file's pages in it. So a process that had no such mapping at one time can have pinned a page of one only after a later fill,
// which each mount announces. A forked process is another thread, and execve(2) keeps no mapping (journal/caller-memory.md).

const (
	// A survey reads all mappings of a process. A thread gets one after minReadsPerSurvey inspected reads, and minSurveyInterval after its last.
	minReadsPerSurvey = 16
	minSurveyInterval = 100 * time.Millisecond
	// maxIdentityCount bounds the descriptors of surveyIdentities.
	maxIdentityCount = 1024
)

// mappingSurvey is the latest search for the mappings of a thread. The zero value has no result.
type mappingSurvey struct {
	mutex sync.Mutex
	// With isEmpty, the thread of identity had no such mapping at startTime.
	isEmpty   bool
	identity  procfs.Identity
	startTime fusedev.MachineTime
	// readCount counts the reads that it has not exempted since attemptedAt.
	readCount   int
	attemptedAt time.Time
}

// surveyIdentities closes the identities of all but the latest surveys, which then have no result. The zero value is empty.
type surveyIdentities struct {
	once       sync.Once
	identities *lru.Cache[procfs.Identity, struct{}]
}

func (table *surveyIdentities) replaceIdentity(previous, current procfs.Identity) {
	table.once.Do(func() {
		// It fails only for a size below 1.
		table.identities, _ = lru.NewWithEvict(maxIdentityCount, func(identity procfs.Identity, _ struct{}) { identity.Close() })
	})
	table.identities.Remove(previous)
	table.identities.Add(current, struct{}{})
}

// announcements is what the mounts of the machine have announced. *fusedev.Request documents the methods.
type announcements interface {
	MayHaveFilledSince(start fusedev.MachineTime) bool
	IsDeviceAnnounced(minor int) bool
}

// lacksMappings reports whether the destination of thread's direct READ is known to be in no writable shared mapping of any mount.
func (survey *mappingSurvey) lacksMappings(thread procfs.Thread, mounts announcements, identities *surveyIdentities) bool {
	survey.mutex.Lock()
	defer survey.mutex.Unlock()
	if survey.isEmpty && !mounts.MayHaveFilledSince(survey.startTime) && survey.identity.IsAlive() {
		return true
	}
	survey.isEmpty = false
	survey.readCount++
	if survey.readCount >= minReadsPerSurvey && time.Since(survey.attemptedAt) >= minSurveyInterval {
		survey.readCount, survey.attemptedAt = 0, time.Now()
		survey.runSurvey(thread, mounts, identities)
	}
	return false
}

// runSurvey requires mutex.
func (survey *mappingSurvey) runSurvey(thread procfs.Thread, mounts announcements, identities *surveyIdentities) {
	startTime := fusedev.GetMachineTime()
	if mounts.MayHaveFilledSince(startTime) { // The result would be outdated at once.
		return
	}
	identity, err := thread.OpenIdentity()
	if err != nil {
		return
	}
	identities.replaceIdentity(survey.identity, identity)
	mappings := procfs.InspectUnlessExecuting(thread, func() *[]procfs.SharedMapping {
		if thread.WaitForMappingChanges() != nil {
			return nil
		}
		mappings, err := thread.ListSharedMappings()
		if err != nil {
			return nil
		}
		return new(thread.RemoveSharedMemory(mappings))
	}, func(*[]procfs.SharedMapping) {})
	survey.identity, survey.startTime = identity, startTime
	// A mount has an anonymous device, and so has a file system that is stacked on it. mprotect(2) can make a mapping writable.
	survey.isEmpty = mappings != nil && !slices.ContainsFunc(*mappings, func(mapping procfs.SharedMapping) bool {
		return mapping.Major == 0 && (mapping.IsWritable || mounts.IsDeviceAnnounced(mapping.Minor))
	})
}
