package kernelcache

import (
	"testing"
	"time"
)

func TestOwnChangeEndsWithTheNextRequestOfItsThread(t *testing.T) {
	const changer, other = 7, 8
	cache, settlesAt := new(Cache), getNow().addDuration(time.Hour)
	sent := &sentAttributes{contentSettlesAt: settlesAt, ownChange: ownChange{changer, revalidation{1, settlesAt}}}
	for _, step := range []struct {
		caller   Caller
		expected bool
	}{{Caller{changer, 1}, true}, {Caller{other, 2}, true}, {Caller{changer, 3}, false}} {
		if cache.RecordCaller(step.caller); cache.isChanging(sent) != step.expected {
			t.Errorf("isChanging = %t after the request %+v, expected %t", !step.expected, step.caller, step.expected)
		}
	}
	if sent.contentSettlesAt++; !cache.isChanging(sent) {
		t.Error("isChanging = false after a later change, expected true")
	}
}
