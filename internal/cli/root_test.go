package cli

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// executeCommand runs a command line that is split at spaces, and returns its standard output.
func executeCommand(t *testing.T, commandLine string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(strings.Fields(commandLine))
	root.SetOut(&output)
	root.SetErr(io.Discard)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

// expectCommandErrors checks that each command line fails with an error that contains its value.
func expectCommandErrors(t *testing.T, expectedErrors map[string]string) {
	t.Helper()
	for commandLine, expected := range expectedErrors {
		if _, err := executeCommand(t, commandLine); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: got error %v, expected %q", commandLine, err, expected)
		}
	}
}

func TestEveryCommandHasSummaryAndExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if !command.Hidden && (command.Short == "" || command.Example == "") {
			t.Errorf("%s needs both Short and Example", command.CommandPath())
		}
		for _, subcommand := range command.Commands() {
			checkCommand(subcommand)
		}
	}
	checkCommand(newRootCommand())
}

func TestInvalidCommandLinesFail(t *testing.T) {
	t.Chdir(t.TempDir())
	expectCommandErrors(t, map[string]string{
		"unknown":                   "unknown command",
		"sim":                       "a subcommand is required",
		"sim node restart tokyo-1":  "unknown command",
		"sim up --unknown":          "roamfs sim up --help",
		"sim up --sites 0":          "--sites: must be set to a number from 1 to 31",
		"sim up --nodes-per-site 0": "sites[0].nodes: ",
		"sim up --topology missing": "read topology file",
		"sim link a b":              "at least one of the flags",
		"sim status":                "no simulation is running",
		"sim down":                  "holds no simulation",
	})
}
