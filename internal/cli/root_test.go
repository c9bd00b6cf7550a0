package cli

import (
	"bytes"
	"errors"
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

// parseCommandLine makes the checks that precede the run of a command.
func parseCommandLine(arguments []string) error {
	command, arguments, err := newRootCommand().Find(arguments)
	if err != nil {
		return err
	}
	return errors.Join(command.ParseFlags(arguments), command.ValidateArgs(command.Flags().Args()),
		command.ValidateRequiredFlags(), command.ValidateFlagGroups())
}

func TestVersionFlagEqualsVersionCommand(t *testing.T) {
	expected, commandErr := executeCommand(t, "version")
	actual, flagErr := executeCommand(t, "--version")
	if err := errors.Join(commandErr, flagErr); err != nil || actual != expected || !strings.HasPrefix(actual, "roamfs ") {
		t.Errorf("got %q and error %v, expected %q", actual, err, expected)
	}
}

func TestEveryCommandHasSummaryAndValidExample(t *testing.T) {
	var checkCommand func(*cobra.Command)
	checkCommand = func(command *cobra.Command) {
		if !command.Hidden && (command.Short == "" || command.Example == "") {
			t.Errorf("%s needs both Short and Example", command.CommandPath())
		}
		for line := range strings.Lines(strings.ReplaceAll(command.Example, "\\\n", "")) {
			line, _, _ = strings.Cut(line, ">")
			if words := strings.Fields(line); words[0] == "roamfs" {
				if err := parseCommandLine(words[1:]); err != nil {
					t.Errorf("the example %q is invalid: %v", line, err)
				}
			}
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
		"where":                     "Usage: roamfs where PATH",
		"move path":                 `required flag(s) "to" not set`,
		"sim stauts":                "roamfs sim --help",
		"sim status":                "no simulation is running",
		"sim down":                  "holds no simulation",
	})
}
