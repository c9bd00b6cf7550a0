package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestSQLiteKeepsACommitThatFencedAnotherSitesTransaction(t *testing.T) {
	cluster := harness.StartCluster(t, sim.NewTopology(2))
	harness.RequireNoError(t, os.Mkdir(cluster.GetPath("vancouver-1", "shot"), 0o755))
	runStatement := func(statement string) string {
		output, err := exec.Command("sqlite3", "-cmd", ".timeout 30000", cluster.GetPath("vancouver-1", "shot/db"), statement).CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v: %s", statement, err, output)
		}
		return strings.TrimSpace(string(output))
	}
	runStatement("create table frames(site)")
	cluster.RunCommand("hold", cluster.GetPath("vancouver-1", "shot"), "--at", "vancouver")
	remote := exec.CommandContext(t.Context(), "sqlite3", cluster.GetPath("tokyo-1", "shot/db"))
	input, err := remote.StdinPipe()
	harness.RequireNoError(t, err)
	output, err := remote.StdoutPipe()
	harness.RequireNoError(t, err)
	remote.Stderr = remote.Stdout
	harness.RequireNoError(t, remote.Start())
	defer func() { _, _ = input.Close(), remote.Wait() }()
	lines := bufio.NewScanner(output)
	fmt.Fprintln(input, "begin immediate; select count(*) from frames;")
	if lines.Scan(); lines.Text() != "0" {
		t.Fatalf("the transaction at tokyo printed %q, expected 0", lines.Text())
	}

	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	runStatement("insert into frames values ('vancouver')")
	cluster.RunSimCommand("heal")
	harness.WaitUntil(t, "tokyo reaches the owner", func() error { _, err := os.ReadDir(cluster.GetPath("tokyo-1", "shot")); return err })
	fmt.Fprintln(input, "insert into frames values ('tokyo'); commit;\nselect 'end';")
	if lines.Scan(); !strings.Contains(lines.Text(), "I/O error") {
		t.Errorf("the commit at tokyo printed %q, expected an I/O error", lines.Text())
	}
	if rows := runStatement("select * from frames"); rows != "vancouver" {
		t.Errorf("the table has the rows %q, expected only vancouver", rows)
	}
}
