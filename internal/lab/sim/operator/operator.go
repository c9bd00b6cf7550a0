// Package operator runs the roamfs commands that inspect a cluster and decodes their JSON output.
// It declares that output independently of the commands, so that benchmarks and end-to-end tests
// see exactly what a user's script sees.
package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
)

// Program is the path of a roamfs executable.
type Program string

// Location is the output of "where --json".
type Location struct {
	Owner    string   `json:"owner"`
	Epoch    uint64   `json:"epoch"`
	Replicas []string `json:"replicas"`
}

// SubtreeLocation is the output of "where -r --json".
type SubtreeLocation struct {
	FragmentsBySite map[string]int64 `json:"fragments_by_site"`
	BytesBySite     map[string]int64 `json:"bytes_by_site"`
}

// Audit is the output of "fsck --json".
type Audit struct {
	Fragments       int64 `json:"fragments"`
	MultipleOwners  int64 `json:"multiple_owners"`
	NoOwner         int64 `json:"no_owner"`
	InTransfer      int64 `json:"in_transfer"`
	UnderReplicated int64 `json:"under_replicated"`
	DanglingEntries int64 `json:"dangling_entries"`
	Corrupt         int64 `json:"corrupt"`
}

// RunCommand returns the command's standard output. If it fails, the error has all its output.
func (p Program) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	var progress bytes.Buffer
	command := exec.CommandContext(ctx, string(p), arguments...)
	command.Stderr = &progress
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("roamfs %s: %w\n%s%s", strings.Join(arguments, " "), err, output, bytes.TrimSpace(progress.Bytes()))
	}
	return output, err
}

// RunJSON runs a command with --json and decodes its output. A command that fails, as fsck does
// on damage, may still print a result, which is then returned with the error.
func RunJSON[T any](ctx context.Context, program Program, arguments ...string) (result T, err error) {
	output, err := program.RunCommand(ctx, append(arguments, "--json")...)
	if decodeErr := json.Unmarshal(output, &result); err == nil && decodeErr != nil {
		err = fmt.Errorf("roamfs %s: decode %q: %w", strings.Join(arguments, " "), output, decodeErr)
	}
	return result, err
}

// LocateFragment returns the owner of the file or directory at path.
func (p Program) LocateFragment(ctx context.Context, path string) (Location, error) {
	return RunJSON[Location](ctx, p, "where", path)
}

// LocateSubtree returns what each site owns at and below path.
func (p Program) LocateSubtree(ctx context.Context, path string) (SubtreeLocation, error) {
	return RunJSON[SubtreeLocation](ctx, p, "where", "-r", path)
}

// AuditCluster runs fsck on the cluster mounted at path. It fails if fsck finds damage.
func (p Program) AuditCluster(ctx context.Context, path string) (Audit, error) {
	return RunJSON[Audit](ctx, p, "fsck", path)
}

// HasAllBytesAt reports whether the subtree has content and site owns all of it.
func (s SubtreeLocation) HasAllBytesAt(site string) bool {
	for otherSite, byteCount := range s.BytesBySite {
		if otherSite != site && byteCount > 0 {
			return false
		}
	}
	return s.BytesBySite[site] > 0
}
