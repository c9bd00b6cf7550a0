package fusedev

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// serveStatfs returns a mount point whose statfs calls onRequest and fails with EDOM.
func serveStatfs(t testing.TB, onRequest func()) string {
	mountPoint := t.TempDir()
	device, err := Mount(mountPoint, Options{Source: "test"})
	if err != nil {
		t.Fatal(err)
	}
	result := make(chan error, 1)
	go func() {
		result <- device.Serve(t.Context(), func(request *Request) syscall.Errno {
			if request.Opcode != OpStatfs {
				return unix.ENOSYS
			}
			onRequest()
			return unix.EDOM
		})
	}()
	t.Cleanup(func() {
		if err := errors.Join(<-result, device.Unmount(), device.Close()); err != nil {
			t.Error(err)
		}
	})
	return mountPoint
}

// Each handler waits for the last request, as one in a notification waits for a READ.
func TestRequestsAreReadWhileAnyNumberOfHandlersBlock(t *testing.T) {
	const callerCount = 1500
	arrivals, finishArrivals := context.WithTimeout(t.Context(), 20*time.Second)
	defer finishArrivals()
	var arrivalCount atomic.Int32
	mountPoint := serveStatfs(t, func() {
		if arrivalCount.Add(1) == callerCount {
			finishArrivals()
		}
		<-arrivals.Done()
	})
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			if err := unix.Statfs(mountPoint, &unix.Statfs_t{}); !errors.Is(err, unix.EDOM) {
				t.Errorf("statfs returned %v, expected the handler's EDOM", err)
			}
		})
	}
	callers.Wait()
	if errors.Is(arrivals.Err(), context.DeadlineExceeded) {
		t.Errorf("fewer than %d requests were in handlers at once", callerCount)
	}
}

func TestStoppedServerRejectsRequestThatHandlerWaitsFor(t *testing.T) {
	mountPoint := t.TempDir()
	device, err := Mount(mountPoint, Options{Source: "test"})
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	outerResult, innerResult := make(chan error, 1), make(chan error, 1)
	go func() { outerResult <- unix.Statfs(mountPoint, &unix.Statfs_t{}) }()
	err = device.Serve(ctx, func(request *Request) syscall.Errno {
		if request.Opcode != OpStatfs || ctx.Err() != nil {
			return unix.ENOTCONN
		}
		stop()
		go func() { innerResult <- unix.Statfs(mountPoint, &unix.Statfs_t{}) }()
		select {
		case err := <-innerResult:
			if !errors.Is(err, unix.ENOTCONN) {
				t.Errorf("statfs after the stop returned %v, expected ENOTCONN", err)
			}
		case <-time.After(10 * time.Second):
			t.Error("statfs after the stop has not returned")
		}
		return unix.EDOM
	})
	if err := <-outerResult; !errors.Is(err, unix.EDOM) {
		t.Errorf("statfs returned %v, expected the handler's EDOM", err)
	}
	if err := errors.Join(err, device.Unmount(), device.Close()); err != nil {
		t.Error(err)
	}
}

// BenchmarkSequentialRequests needs an idle machine. pause is the caller's work between its requests.
func BenchmarkSequentialRequests(b *testing.B) {
	for _, pause := range []time.Duration{0, 100 * time.Microsecond} {
		b.Run(fmt.Sprint("pause=", pause), func(b *testing.B) {
			mountPoint := serveStatfs(b, func() {})
			for b.Loop() {
				if err := unix.Statfs(mountPoint, &unix.Statfs_t{}); !errors.Is(err, unix.EDOM) {
					b.Fatalf("statfs returned %v, expected the handler's EDOM", err)
				}
				for start := time.Now(); time.Since(start) < pause; { //nolint:revive // A sleep would leave the processor idle.
				}
			}
		})
	}
}

func TestOnlyTheDefaultPageLimitIsRaised(t *testing.T) {
	for text, expected := range map[string]int{"256\n": WholeTransferPageCount, "128\n": 128, "65535\n": WholeTransferPageCount} {
		path := filepath.Join(t.TempDir(), "max_pages_limit")
		if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		original := readPageLimit(path)
		restoreLimit := raisePageLimit(path)
		raised := readPageLimit(path)
		restoreLimit()
		if restored := readPageLimit(path); raised != expected || restored != original {
			t.Errorf("limit %q became %d and then %d, expected %d and %d", text, raised, restored, expected, original)
		}
	}
}
