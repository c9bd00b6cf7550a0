package cli

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/server/node"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const generationExample = `  roamfs generation begin /var/lib/roamfs --cluster cluster.toml   # on one machine
  roamfs generation join /var/lib/roamfs --cluster cluster.toml    # on each other one, with the new file`

func newGenerationCommand() *cobra.Command {
	begin := newGenerationSubcommand(&cobra.Command{
		Use:   "begin DIR...",
		Short: "Declare a restore: write a new generation to the cluster file and to restored data directories",
		Long: `Run this once per restore of the cluster, with the backup's cluster file, when each DIR has been replaced by its
backup and before any node starts. Nodes, mounts and commands refuse all other generations, so give the new
cluster file to each of them. A repetition keeps the generation, until a node has started on DIR.`,
	}, beginGeneration)
	join := newGenerationSubcommand(&cobra.Command{
		Use:   "join DIR...",
		Short: "Write the cluster file's generation to further restored data directories",
		Long: `Run this for each other data directory of the same backup, with the cluster file that "generation begin" has written.
A node without a backup needs no command: empty its directory.`,
	}, joinGeneration)
	return newGroupCommand("generation", "Restore the cluster from copies of its data directories", generationExample, begin, join)
}

// generationChange is one run of a subcommand of "generation".
type generationChange struct {
	clusterPath string
	config      *cluster.Config
	// directories has one element per element of paths.
	paths       []string
	directories []*node.RestoredDirectory
}

// newGenerationSubcommand completes command. It locks and checks all directories, calls prepare, and only then gives them the generation of config.
func newGenerationSubcommand(command *cobra.Command, prepare func(*generationChange) error) *cobra.Command {
	var change generationChange
	var isInPlace bool
	command.Example, command.Args = generationExample, cobra.MinimumNArgs(1)
	command.Flags().StringVar(&change.clusterPath, "cluster", clusterFileName, "cluster `file`")
	command.Flags().BoolVar(&isInPlace, "in-place", false, "DIR is no copy, but was rolled back to the backup by a snapshot of its file system")
	command.RunE = func(command *cobra.Command, paths []string) error {
		lock, err := lockClusterFile(command.Context(), change.clusterPath)
		if err != nil {
			return err
		}
		defer lock.Close()
		if change.config, err = cluster.Load(change.clusterPath); err != nil {
			return err
		}
		for _, path := range paths {
			directory, err := node.OpenRestoredDirectory(path, change.config, isInPlace)
			if err != nil {
				return err
			}
			defer directory.Close()
			change.paths, change.directories = append(change.paths, path), append(change.directories, directory)
		}
		if err := prepare(&change); err != nil {
			return err
		}
		for _, directory := range change.directories {
			if err := directory.SetGeneration(change.config.Generation); err != nil {
				return fmt.Errorf("%w; repeat the command", err)
			}
		}
		fmt.Fprintf(command.ErrOrStderr(), "The generation is %s. Start all nodes and mounts with %s.\n", change.config.Generation, change.clusterPath)
		return nil
	}
	return command
}

// beginGeneration writes the cluster file before any directory, so a repetition finds each generation that one of them has.
func beginGeneration(change *generationChange) error {
	hasJustJoined := func(directory *node.RestoredDirectory) bool { return directory.HasJustJoined(change.config.Generation) }
	if slices.ContainsFunc(change.directories, hasJustJoined) {
		return nil
	}
	id := make([]byte, cluster.GenerationLength/2)
	_, _ = rand.Read(id) // It never fails.
	change.config.Generation = hex.EncodeToString(id)
	return atomicfile.ReplaceKeepingAccess(change.clusterPath, change.config.Format())
}

// joinGeneration refuses the backup's own cluster file, with which the restore would begin no generation.
func joinGeneration(change *generationChange) error {
	const remedy = `use the cluster file that "roamfs generation begin" has written for this restore`
	generation := change.config.Generation
	if generation == "" {
		return errors.New("the cluster file has no generation: " + remedy)
	}
	for index, directory := range change.directories {
		if directory.GetGeneration() == generation && !directory.HasJustJoined(generation) {
			return fmt.Errorf("data directory %q already has generation %s. If it was restored since, %s", change.paths[index], generation, remedy)
		}
	}
	return nil
}
