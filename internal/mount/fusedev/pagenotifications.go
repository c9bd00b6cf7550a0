package fusedev

import "sync"

// notificationCounter counts the notifications in progress, by node ID. The zero value is empty.
type notificationCounter struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

func (counter *notificationCounter) addNotification(nodeID uint64) (removeNotification func()) {
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	if counter.counts == nil {
		counter.counts = map[uint64]int{}
	}
	counter.counts[nodeID]++
	return func() {
		counter.mutex.Lock()
		defer counter.mutex.Unlock()
		if counter.counts[nodeID]--; counter.counts[nodeID] == 0 {
			delete(counter.counts, nodeID)
		}
	}
}

// HasPageNotification reports whether a notification about the pages of an inode is in progress. It
// can be waiting for the reply to a write-back of those pages.
func (device *Device) HasPageNotification(nodeID uint64) bool {
	counter := &device.pageNotifications
	counter.mutex.Lock()
	defer counter.mutex.Unlock()
	return counter.counts[nodeID] > 0
}

// BeginPageDrop makes HasPageNotification true until finish, for a system call of this process that drops the pages of an inode.
func (device *Device) BeginPageDrop(nodeID uint64) (finish func()) {
	return device.pageNotifications.addNotification(nodeID)
}
