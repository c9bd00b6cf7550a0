package cli

import (
	"encoding/json"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"
)

func addJSONFlag(command *cobra.Command) { command.Flags().Bool("json", false, "print JSON") }

func hasJSONFlag(command *cobra.Command) bool { return command.Flag("json").Value.String() == "true" }

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printOutput prints result if the command has --json, and calls printText otherwise.
func printOutput(command *cobra.Command, result any, printText func(io.Writer) error) error {
	if hasJSONFlag(command) {
		return printJSON(command.OutOrStdout(), result)
	}
	return printText(command.OutOrStdout())
}

// printTableOrJSON is printOutput for a table, whose tab-separated rows writeRows writes.
func printTableOrJSON[Result any](command *cobra.Command, result Result, writeRows func(io.Writer, Result)) error {
	return printOutput(command, result, func(output io.Writer) error {
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
		writeRows(table, result)
		return table.Flush()
	})
}
