package harness

import (
	"bytes"
	"fmt"
	"os"
	"testing"
	"time"
)

const (
	// conditionTimeout is far above any expected time: it detects a hang and measures nothing.
	conditionTimeout = 2 * time.Minute
	pollInterval     = 200 * time.Millisecond
)

// RequireNoError ends the test if err is not nil.
func RequireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil calls check until it returns nil, and ends the test with its last error on a timeout.
func WaitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(conditionTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("waited %s until %s: %v", conditionTimeout, description, err)
		}
		time.Sleep(pollInterval)
	}
}

// CheckContent returns an error unless the file at path contains exactly expected.
func CheckContent(path string, expected []byte) error {
	actual, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(actual, expected) {
		return fmt.Errorf("%s has %d bytes starting with %.32q, expected %d starting with %.32q", path, len(actual), actual, len(expected), expected)
	}
	return err
}
