package task

import "cmp"

// timerHeap implements heap.Interface for waiting coroutines, earliest deadline first.
type timerHeap []*coroutine

func (timers timerHeap) Len() int { return len(timers) }

func (timers timerHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(timers[i].deadline, timers[j].deadline), cmp.Compare(timers[i].waitNumber, timers[j].waitNumber)) < 0
}

func (timers timerHeap) Swap(i, j int) {
	timers[i], timers[j] = timers[j], timers[i]
	timers[i].timerIndex, timers[j].timerIndex = i, j
}

func (timers *timerHeap) Push(value any) {
	routine := value.(*coroutine)
	routine.timerIndex = len(*timers)
	*timers = append(*timers, routine)
}

func (timers *timerHeap) Pop() any {
	last := len(*timers) - 1
	routine := (*timers)[last]
	*timers, routine.timerIndex = (*timers)[:last], -1
	return routine
}
