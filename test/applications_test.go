package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

// applicationRun has three empty directories. vancouver and tokyo are the same one, which keeps
// moving between those sites, and reference is on a local disk.
type applicationRun struct {
	t                           *testing.T
	vancouver, tokyo, reference string
}

func runApplications(t *testing.T, applications map[string]func(applicationRun)) {
	cluster := startNearbySites(t)
	for name, application := range applications {
		t.Run(name, func(t *testing.T) {
			run := applicationRun{t, cluster.GetPath("vancouver-1", name), cluster.GetPath("tokyo-1", name), t.TempDir()}
			harness.RequireNoError(t, os.Mkdir(run.vancouver, 0o755))
			startMoves(t, cluster, name, 500*time.Millisecond)
			application(run)
		})
	}
	cluster.RequireCleanAudit("tokyo-1")
}

func TestApplicationsDuringMoves(t *testing.T) {
	runApplications(t, map[string]func(applicationRun){
		"rsync": func(run applicationRun) { checkRsync(run, 200) }, "git": checkGit, "sqlite": checkSQLite, "python": checkPython,
	})
}

// runProgram returns the standard output of a command in directory.
func runProgram(ctx context.Context, directory, program string, arguments ...string) (string, error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stderr = directory, &errorOutput
	command.Env = append(os.Environ(), "PYTHONDONTWRITEBYTECODE=", "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1")
	for _, role := range []string{"GIT_AUTHOR", "GIT_COMMITTER"} { // Equal commits then have equal IDs.
		command.Env = append(command.Env, role+"_NAME=test", role+"_EMAIL=test@example.com", role+"_DATE=2020-01-01T00:00:00Z")
	}
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s %.200q in %s: %w\n%s%s", program, arguments, directory, err, output, &errorOutput)
	}
	return strings.TrimSpace(string(output)), err
}

func (run applicationRun) runCommand(directory, program string, arguments ...string) string {
	run.t.Helper()
	output, err := runProgram(run.t.Context(), directory, program, arguments...)
	harness.RequireNoError(run.t, err)
	return output
}

func (run applicationRun) expectOutput(expected, directory, program string, arguments ...string) {
	run.t.Helper()
	if actual := run.runCommand(directory, program, arguments...); actual != expected {
		run.t.Errorf("%s %.200q in %s printed %q, expected %q", program, arguments, directory, actual, expected)
	}
}

// writeTree writes files with lengths of up to 256 KiB, most of them short. It overwrites those of another seed.
func writeTree(t *testing.T, root string, seed uint64, fileCount int) {
	random := rand.New(rand.NewPCG(seed, 0))
	for index := range fileCount {
		path := fmt.Sprintf("%s/sequence %d/ショット%d/file%d", root, index%7, index%max(1, fileCount/20), index)
		content := generateContent(random.Uint64(), random.IntN(1<<random.IntN(19)))
		harness.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644|os.FileMode(index%2)*0o111)))
	}
}

func checkRsync(run applicationRun, fileCount int) {
	source := run.reference
	writeTree(run.t, source, 1, fileCount)
	harness.RequireNoError(run.t, errors.Join(
		os.WriteFile(source+"/sparse", []byte("start"), 0o600), os.Truncate(source+"/sparse", 20<<20), os.Link(source+"/sparse", source+"/sequence 0/link"),
		os.Symlink("missing", source+"/dangling"), unix.Mkfifo(source+"/fifo", 0o640), os.Chmod(source+"/sequence 1", os.ModeSetgid|0o775)))
	// The comparison covers content, types, modes, owners, hard links and times in nanoseconds.
	copyAndCompare := func(target, comparedTarget string, option string) {
		run.runCommand(source, "rsync", "-aH", "--delete", "--modify-window=-1", option, ".", target)
		run.expectOutput("", source, "rsync", "-aH", "--delete", "--modify-window=-1", "--checksum", "--dry-run", "--itemize-changes", ".", comparedTarget)
	}
	copyAndCompare(run.tokyo, run.vancouver, "--sparse")
	writeTree(run.t, source, 2, fileCount/4)
	harness.RequireNoError(run.t, os.RemoveAll(source+"/sequence 2"))
	copyAndCompare(run.vancouver, run.tokyo, "--inplace")
}

func checkGit(run applicationRun) {
	commitTree := func(repository string, seed uint64, fileCount int) {
		writeTree(run.t, repository, seed, fileCount)
		run.runCommand(repository, "git", "add", "--all")
		run.runCommand(repository, "git", "commit", "--message", fmt.Sprint("seed ", seed))
	}
	run.runCommand(run.reference, "git", "init")
	commitTree(run.reference, 1, 60)
	run.runCommand(run.tokyo, "git", "clone", "--no-local", run.reference, ".")
	for index, repository := range []string{run.vancouver, run.tokyo} {
		run.expectOutput("", repository, "git", "status", "--porcelain")
		commitTree(run.reference, uint64(index+2), 20)
		commitTree(repository, uint64(index+2), 20)
	}
	run.runCommand(run.vancouver, "git", "gc", "--prune=now")
	run.runCommand(run.tokyo, "git", "fsck", "--full", "--strict")
	run.expectOutput(run.runCommand(run.reference, "git", "rev-parse", "HEAD"), run.tokyo, "git", "rev-parse", "HEAD")
	run.expectOutput("", run.tokyo, "git", "status", "--porcelain")
}

// checkSQLite runs read-modify-write transactions from both sites at once, with a rollback journal.
func checkSQLite(run applicationRun) {
	const (
		schema      = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0); CREATE TABLE history(value PRIMARY KEY, padding);"
		transaction = "BEGIN IMMEDIATE; UPDATE counter SET value = value + 1; INSERT INTO history SELECT value, randomblob(5000) FROM counter; COMMIT;" +
			"BEGIN IMMEDIATE; UPDATE counter SET value = 0; ROLLBACK;"
		query = "PRAGMA integrity_check; SELECT value FROM counter; SELECT count(*), sum(value), sum(length(padding)) FROM history;"
	)
	runClients := func(directories ...string) {
		run.runCommand(directories[0], "sqlite3", "test.db", schema)
		var clients []func() error
		for _, directory := range directories {
			clients = append(clients, func() error {
				_, err := runProgram(run.t.Context(), directory, "sqlite3", "-bail", "test.db", ".timeout 120000", strings.Repeat(transaction, 15))
				return err
			})
		}
		harness.RequireNoError(run.t, runConcurrently(clients...))
	}
	runClients(run.reference, run.reference, run.reference)
	runClients(run.vancouver, run.tokyo, run.tokyo)
	for _, directory := range []string{run.vancouver, run.tokyo} {
		run.expectOutput(run.runCommand(run.reference, "sqlite3", "test.db", query), directory, "sqlite3", "test.db", query)
	}
}

// checkPython publishes versions of a library at one site and imports each at both, which race to
// write its bytecode cache.
func checkPython(run applicationRun) {
	const script = "import importlib, library; print(sum(importlib.import_module(f'library.module{i}').VALUE for i in range(library.COUNT)))"
	for version := 1; version <= 2; version++ {
		for _, root := range []string{run.reference, run.vancouver} {
			harness.RequireNoError(run.t, os.MkdirAll(root+"/library", 0o755))
			// Python compares times in whole seconds, so each version has another length.
			padding := strings.Repeat("\n", version)
			for index := range 20 * version {
				harness.RequireNoError(run.t, saveFile(fmt.Sprintf("%s/library/module%d.py", root, index), fmt.Append(nil, "VALUE = ", index*version, padding)))
			}
			harness.RequireNoError(run.t, saveFile(root+"/library/__init__.py", fmt.Append(nil, "COUNT = ", 20*version, padding)))
		}
		expected := run.runCommand(run.reference, "python3", "-c", script)
		importAt := func(directory string) func() error {
			return func() error {
				actual, err := runProgram(run.t.Context(), directory, "python3", "-c", script)
				if err == nil && actual != expected {
					err = fmt.Errorf("version %d in %s gives %s, expected %s", version, directory, actual, expected)
				}
				return err
			}
		}
		harness.RequireNoError(run.t, runInOrder(func() error { return runConcurrently(importAt(run.tokyo), importAt(run.vancouver)) }, importAt(run.tokyo)))
	}
}
