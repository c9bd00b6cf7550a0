package task

// Mutex is a mutual exclusion lock between tasks, which acquire it in arrival order. The zero value is unlocked.
type Mutex struct {
	isLocked bool
	waiters  []*Signal
}

// Lock waits for the mutex and returns the function that unlocks it.
func (mutex *Mutex) Lock(scheduler *Scheduler) (unlock func()) {
	mutex.acquire(scheduler)
	return mutex.release
}

func (mutex *Mutex) acquire(scheduler *Scheduler) {
	if mutex.isLocked {
		granted := new(Signal)
		mutex.waiters = append(mutex.waiters, granted)
		scheduler.Wait(granted, Never)
	}
	mutex.isLocked = true
}

func (mutex *Mutex) release() {
	if mutex.isLocked = len(mutex.waiters) > 0; mutex.isLocked {
		mutex.waiters[0].Notify()
		mutex.waiters = mutex.waiters[1:]
	}
}

// CountWaiters returns the number of tasks that wait for the mutex, which may be nil.
func (mutex *Mutex) CountWaiters() int {
	if mutex == nil {
		return 0
	}
	return len(mutex.waiters)
}

// TryGo starts function as a task that holds the mutex, unless that is locked.
func (mutex *Mutex) TryGo(scheduler *Scheduler, function func()) {
	if !mutex.isLocked {
		goLocked(scheduler, function, mutex.Lock(scheduler))
	}
}

func goLocked(scheduler *Scheduler, function, unlock func()) {
	scheduler.Go(func() {
		function()
		unlock()
	})
}

// MutexMap has one Mutex per key, and stores only those that are locked. The zero value is ready to use.
type MutexMap[Key comparable] struct{ locked map[Key]*Mutex }

// Get returns the mutex of key if it is locked, or nil. A key that is locked again has another one.
func (mutexes *MutexMap[Key]) Get(key Key) *Mutex { return mutexes.locked[key] }

// IsLocked reports whether a task holds the mutex of key.
func (mutexes *MutexMap[Key]) IsLocked(key Key) bool { return mutexes.locked[key] != nil }

// Lock is Mutex.Lock on the mutex of key.
func (mutexes *MutexMap[Key]) Lock(scheduler *Scheduler, key Key) (unlock func()) {
	mutex := mutexes.locked[key]
	if mutex == nil {
		if mutexes.locked == nil {
			mutexes.locked = map[Key]*Mutex{}
		}
		mutex = new(Mutex)
		mutexes.locked[key] = mutex
	}
	mutex.acquire(scheduler)
	return func() {
		if mutex.release(); !mutex.isLocked {
			delete(mutexes.locked, key)
		}
	}
}

// TryGo is Mutex.TryGo on the mutex of key.
func (mutexes *MutexMap[Key]) TryGo(scheduler *Scheduler, key Key, function func()) {
	if !mutexes.IsLocked(key) {
		goLocked(scheduler, function, mutexes.Lock(scheduler, key))
	}
}
