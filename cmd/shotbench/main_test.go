package main

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

func TestFlagsMayFollowDirectories(t *testing.T) {
	expected := shotbench.NewOptions(shotbench.Save, "shot")
	expected.Seed, expected.Size, expected.Duration = 7, 3<<20, time.Second
	actual, err := parseOptions("save", []string{"--seed", "7", "shot", "--size", "3MiB", "--duration", "1s"})
	if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
		t.Fatalf("got error %v and difference %s", err, difference)
	}
}

func TestExitStatus(t *testing.T) {
	root := t.TempDir()
	for _, test := range []struct {
		arguments []string
		expected  int
	}{
		{[]string{"stream", root, "--size", "1MiB"}, 0},
		{[]string{"stream", root, "--size", "1MiB", "--read"}, 0},
		{[]string{"stream", root, "--size", "1MiB", "--read", "--seed", "2"}, 1},
		{[]string{"stream", root + "/missing", "--read"}, 1},
		{[]string{"stream", root, "--size", "0"}, 2},
		{[]string{"coherence", root}, 2},
		{[]string{"unknown"}, 2},
	} {
		if actual := runCommandLine(test.arguments); actual != test.expected {
			t.Errorf("arguments %q: got status %d, expected %d", test.arguments, actual, test.expected)
		}
	}
}
