package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/relay"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/test/harness"
)

// relayFixture is a mount whose only shard is hot from its first read, and a client that changes files.
type relayFixture struct {
	*mountFixture
	writer    *client.Client
	fileCount int
}

// getRelayedCounts returns each node's line of the metric of relayed reads.
func (fixture *relayFixture) getRelayedCounts() (lines [3]string) {
	for index := range lines {
		recorder := httptest.NewRecorder()
		fixture.cluster.GetNode(uint32(index+1)).NewMetricsHandler().ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/metrics", nil))
		_, rest, _ := strings.Cut(recorder.Body.String(), "\nroamfs_relayed_reads_total ")
		lines[index], _, _ = strings.Cut(rest, "\n")
	}
	return lines
}

// openRelayedFile creates files with the content "old" until the mount reads one through a relay, and returns that file and the relay's node.
func (fixture *relayFixture) openRelayedFile() (name string, file *os.File, relayNode uint32) {
	t := fixture.t
	harness.WaitUntil(t, "a relay serves a file", func() (err error) {
		fixture.fileCount++
		name = fmt.Sprint("directory", fixture.fileCount, "/file")
		harness.RequireNoError(t, errors.Join(fixture.writer.Mkdir(t.Context(), strings.TrimSuffix(name, "/file"), 0o777), fixture.writer.WriteFile(t.Context(), name, []byte("old"), 0o666)))
		before := fixture.getRelayedCounts()
		file, err = os.Open(fixture.getPath(name))
		harness.RequireNoError(t, err)
		fixture.requireOpenContent(file, "old")
		for index, after := range fixture.getRelayedCounts() {
			if after != before[index] {
				relayNode = uint32(index + 1)
				return nil
			}
		}
		return errors.Join(errors.New("the leader served the file"), file.Close())
	})
	t.Cleanup(func() { _ = file.Close() })
	return name, file, relayNode
}

func (fixture *relayFixture) requireOpenContent(file *os.File, expected string) {
	fixture.t.Helper()
	if content, err := io.ReadAll(io.NewSectionReader(file, 0, 100)); err != nil || string(content) != expected {
		fixture.t.Fatalf("%s has the content %q and the error %v, expected %q", file.Name(), content, err, expected)
	}
}

func TestMountSeesEveryChangeOfRelayedFiles(t *testing.T) {
	fixture := &relayFixture{mountFixture: newMountFixtureWithOptions(t, testcluster.Options{
		ShardCount: 1, ConfigureNode: func(_ uint32, config *node.Config) { config.RelayPolicy = relay.Policy{ReadRate: 1} },
	})}
	fixture.startProcess()
	var err error
	fixture.writer, err = client.Dial(client.Config{ClusterFile: fixture.clusterPath, CertificateFile: fixture.certificatePath}, client.Options{User: &client.User{}})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { harness.RequireNoError(t, fixture.writer.Close(context.Background())) })

	name, file, _ := fixture.openRelayedFile()
	harness.RequireNoError(t, fixture.writer.WriteFile(t.Context(), name, []byte("by the client"), 0o666))
	fixture.requireOpenContent(file, "by the client")

	name, _, _ = fixture.openRelayedFile()
	harness.RequireNoError(t, fixture.writer.Rename(t.Context(), name, name+".renamed"))
	if _, err := os.Stat(fixture.getPath(name)); !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("stat of the old name gave the error %v, expected ENOENT", err)
	}

	name, file, _ = fixture.openRelayedFile()
	path := fixture.getPath(name)
	harness.RequireNoError(t, errors.Join(os.WriteFile(path, []byte("by the mount"), 0o666), os.Rename(path, path+".renamed")))
	fixture.requireOpenContent(file, "by the mount")
	harness.RequireNoError(t, harness.CheckContent(path+".renamed", []byte("by the mount")))

	name, file, _ = fixture.openRelayedFile()
	writable, err := os.OpenFile(fixture.getPath(name), os.O_RDWR, 0)
	harness.RequireNoError(t, err)
	fixture.requireOpenContent(writable, "old")
	_, err = writable.WriteAt([]byte("d"), 1)
	harness.RequireNoError(t, errors.Join(err, writable.Close()))
	fixture.requireOpenContent(file, "odd")

	name, file, relayNode := fixture.openRelayedFile()
	fixture.cluster.StopNode(relayNode)
	harness.RequireNoError(t, fixture.writer.WriteFile(t.Context(), name, []byte("without the relay"), 0o666))
	fixture.requireOpenContent(file, "without the relay")
}
