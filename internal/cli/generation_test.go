package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

// restoreFixture has a cluster whose node 3 runs, and copies of the directories of the stopped nodes 1 and 2.
type restoreFixture struct {
	*testcluster.Cluster
	test        *testing.T
	clusterPath string
	copies      []string
}

func newRestoreFixture(t *testing.T) *restoreFixture {
	fixture := &restoreFixture{Cluster: testcluster.Start(t, testcluster.Options{ShardCount: 1}), test: t}
	fixture.clusterPath = fixture.WriteConfig(0)
	for number := uint32(1); number <= 2; number++ {
		fixture.WaitUntil("the node has marked its directory", func() bool {
			_, err := os.Stat(filepath.Join(fixture.GetDataDirectory(number), "origin"))
			return err == nil
		})
	}
	for number := uint32(1); number <= 2; number++ {
		fixture.StopNode(number)
		fixture.copies = append(fixture.copies, fixture.copyDirectory(fixture.GetDataDirectory(number)))
	}
	return fixture
}

func (fixture *restoreFixture) copyDirectory(source string) string {
	path := fixture.test.TempDir()
	if err := os.CopyFS(path, os.DirFS(source)); err != nil {
		fixture.test.Fatal(err)
	}
	return path
}

// runCommand requires an error with expectedError, or none if that is empty, and returns the generation of the cluster file.
func (fixture *restoreFixture) runCommand(expectedError string, arguments ...string) string {
	fixture.test.Helper()
	command := newGenerationCommand()
	command.SetArgs(append(arguments, "--cluster", fixture.clusterPath))
	command.SetOut(io.Discard)
	command.SetErr(io.Discard)
	err := command.ExecuteContext(fixture.test.Context())
	if (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
		fixture.test.Fatalf("generation %q gave %v, expected %q", arguments, err, expectedError)
	}
	config, err := cluster.Load(fixture.clusterPath)
	if err != nil {
		fixture.test.Fatal(err)
	}
	return config.Generation
}

func (fixture *restoreFixture) readIdentity(directory string) string {
	content, err := os.ReadFile(filepath.Join(directory, "identity.json"))
	if err != nil {
		fixture.test.Fatal(err)
	}
	return string(content)
}

func TestGenerationChangesNothingIfAnyDirectoryIsWrong(t *testing.T) {
	fixture := newRestoreFixture(t)
	foreign := fixture.copyDirectory(fixture.copies[1])
	if err := os.WriteFile(filepath.Join(foreign, "identity.json"), []byte(strings.Replace(fixture.readIdentity(foreign), `"test"`, `"other"`, 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	previous := fixture.readIdentity(fixture.copies[0])
	for path, expected := range map[string]string{
		fixture.GetDataDirectory(3): "another node process", fixture.GetDataDirectory(2): "it is no copy", t.TempDir(): "has no identity.json",
		filepath.Join(t.TempDir(), "absent"): "no such file", foreign: "no member",
	} {
		if generation := fixture.runCommand(expected, "begin", fixture.copies[0], path); generation != "" {
			t.Errorf("the refused command for %q has begun generation %s", path, generation)
		}
	}
	fixture.runCommand("has no generation", "join", fixture.copies[0])
	if actual := fixture.readIdentity(fixture.copies[0]); actual != previous {
		t.Errorf("the refused commands have changed the identity %s to %s", previous, actual)
	}
}

func TestGenerationIsKeptByARepetitionAndReplacedByTheNextRestore(t *testing.T) {
	fixture := newRestoreFixture(t)
	generation := fixture.runCommand("", "begin", fixture.copies[0]) // An interruption after the first directory leaves the same state.
	for _, arguments := range [][]string{
		{"begin", fixture.copies[1], fixture.copies[0]}, {"join", fixture.copies[1]},
		{"join", "--in-place", fixture.GetDataDirectory(2)}, {"join", fixture.GetDataDirectory(2)},
	} {
		actual := fixture.runCommand("", arguments...)
		if identity := fixture.readIdentity(arguments[len(arguments)-1]); actual != generation || !strings.Contains(identity, generation) {
			t.Fatalf("generation %q left generation %s and the identity %s, expected %s", arguments, actual, identity, generation)
		}
	}
	secondRestore := fixture.copyDirectory(fixture.copies[0])
	fixture.runCommand("already has generation", "join", secondRestore)
	if next := fixture.runCommand("", "begin", secondRestore); next == generation {
		t.Errorf("the restore of a copy with generation %s has kept it", generation)
	}
}

func TestGenerationKeepsTheFormatAndTheOwnerOfAReleasedBackup(t *testing.T) {
	fixture := newRestoreFixture(t)
	path := filepath.Join(fixture.copies[0], "identity.json")
	owner := os.Geteuid()
	if owner == 0 {
		owner = 1234 // A node's user must still be able to read what root has written.
	}
	err := errors.Join(os.WriteFile(path, []byte(`{"format_version":1,"cluster":"test","shard_count":1,"site":1,"node":1}`), 0o600), os.Chown(path, owner, -1))
	generation := fixture.runCommand("", "begin", fixture.copies[0])
	var status syscall.Stat_t
	if err = errors.Join(err, syscall.Stat(path, &status)); err != nil || int(status.Uid) != owner {
		t.Errorf("the identity has owner %d and error %v, expected %d", status.Uid, err, owner)
	}
	if identity := fixture.readIdentity(fixture.copies[0]); !strings.Contains(identity, `"format_version":1,`) || !strings.Contains(identity, generation) {
		t.Errorf("the identity is %s, expected format version 1 and generation %s", identity, generation)
	}
}
