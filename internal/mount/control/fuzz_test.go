package control

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/moby/sys/mountinfo"

	"github.com/guhl-pictures/roamfs/internal/base/format"
	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// testMountPoint stands for the mount point of the test's server, which never enters it.
const testMountPoint = "/proc"

// startTestServer serves testTree and empty admin responses. It returns a function that sends one request.
func startTestServer(tb testing.TB) (exchange func(encoded []byte) (response, error)) {
	mounts, err := mountinfo.GetMounts(mountinfo.SingleEntryFilter(testMountPoint))
	if err != nil {
		tb.Fatal(err)
	}
	listener, err := Listen(mounts[0].Major, mounts[0].Minor)
	if err != nil {
		tb.Fatal(err)
	}
	mountPoint, err := os.Open(testMountPoint)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = mountPoint.Close() })
	server := NewServer(testTree, slog.New(slog.DiscardHandler))
	RegisterAdmin(server, admin.NewForwardingClient(func(context.Context, *pb.AdminRequest) (*pb.AdminResponse, error) {
		return &pb.AdminResponse{}, nil
	}, &cluster.Config{}))
	Register(server, checkPaths, func(ctx context.Context, call *Call, _ pathList) ([]pathFailure, error) {
		_, err := call.ResolvePath(ctx)
		return nil, err
	})
	var serving sync.WaitGroup
	ctx := tb.Context()
	serving.Go(func() { server.Serve(ctx, listener, false) })
	tb.Cleanup(serving.Wait)
	return func(encoded []byte) (received response, err error) {
		connection, err := net.DialUnix("unix", nil, listener.Addr().(*net.UnixAddr))
		if err != nil {
			return received, err
		}
		defer connection.Close()
		if err := sendDescriptors(connection, &openedPath{file: mountPoint}); err != nil {
			return received, err
		}
		// The server may answer before it has read all. A null byte ends an incomplete request.
		_, _ = connection.Write(append(encoded[:len(encoded):len(encoded)], 0))
		return received, json.NewDecoder(connection).Decode(&received)
	}
}

// FuzzControlRequest checks that each request gets a response.
func FuzzControlRequest(f *testing.F) {
	f.Add(fmt.Appendf(nil, `{"version":%d,"method":"check_paths","path":"c2hvdC9maWxl","parameters":{"paths":["YQ=="]}}`, format.Latest))
	f.Add(fmt.Appendf(nil, `{"version":%d,"method":"call_admin","parameters":"CAEYAQ=="}`, format.Latest))
	f.Add([]byte(`{"version":1,"parameters":[[[[`))
	exchange := startTestServer(f)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if received, err := exchange(encoded); err != nil || received.Error == "" && received.Result == nil && received.Redirect == nil {
			t.Fatalf("response is %+v (error %v), expected a final one", received, err)
		}
	})
}
