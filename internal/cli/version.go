package cli

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// releaseVersion is set by packaging/build.sh. Other builds report their module version.
var releaseVersion string

type versionInfo struct {
	Version   string `json:"version"`
	GoVersion string `json:"go_version"`
}

func (info versionInfo) String() string {
	return fmt.Sprintf("roamfs %s, built with %s", info.Version, info.GoVersion)
}

func getVersionInfo() versionInfo {
	var moduleVersion string
	if build, hasBuildInfo := debug.ReadBuildInfo(); hasBuildInfo {
		moduleVersion = build.Main.Version
	}
	return versionInfo{Version: cmp.Or(releaseVersion, moduleVersion, "(devel)"), GoVersion: runtime.Version()}
}

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "version",
		Short:   "Print the version of this program",
		Example: "  roamfs version --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return printTableOrJSON(command, getVersionInfo(), func(output io.Writer, info versionInfo) { fmt.Fprintln(output, info) })
		},
	}
	addJSONFlag(command)
	return command
}
