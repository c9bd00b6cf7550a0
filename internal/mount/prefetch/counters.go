package prefetch

import "sync/atomic"

// Counters has the totals of a Prefetcher.
type Counters struct {
	// Replayed has the requests for working sets and references, and Guessed all others.
	Replayed, Guessed          RequestCounters
	RewindCount, WANStallCount atomic.Int64
}

// RequestCounters has the Loads, the fragments that they name, and the length of the requested ranges of files.
type RequestCounters struct{ LoadCount, FragmentCount, RangeBytes atomic.Int64 }

func (counters *Counters) addRequest(added *request) {
	target := &counters.Guessed
	if added.isReplayed {
		target = &counters.Replayed
	}
	if added.load != nil {
		target.LoadCount.Add(1)
		target.FragmentCount.Add(int64(len(added.load.Fragments)))
	} else {
		target.RangeBytes.Add(added.byteCount)
	}
}
