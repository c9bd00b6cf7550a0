package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const (
	clusterFileName          = "cluster.toml"
	authorityFileName        = "authority.pem"
	certificateDirectoryName = "certs"
	defaultNodePort          = "7400"
	defaultShardCount        = 256
	defaultTrashRetention    = 24 * time.Hour
)

func newInitCommand() *cobra.Command {
	var (
		config          cluster.Config
		siteArguments   []string
		outputDirectory string
	)
	command := &cobra.Command{
		Use:   "init --site NAME=HOST[:PORT][@RACK],... [--site ...]",
		Short: "Create a cluster file, a certificate authority and the nodes' certificates",
		Long: `Create the files of a new cluster:

  cluster.toml     the sites and nodes; every node and mount needs a copy
  authority.pem    the key that issues certificates; keep it secret, and off the nodes
  certs/NODE.pem   one certificate and key for each node

The first site creates the root directory. Nodes are named SITE-1, SITE-2 and so on, and
the default port is ` + defaultNodePort + `. "roamfs cert issue" makes the certificates of mounts.

@RACK names a node's failure domain. A site with three racks or more survives the loss of one.`,
		Example: `  roamfs init --dir studio \
    --site vancouver=10.1.0.1,10.1.0.2,10.1.0.3 \
    --site tokyo=10.2.0.1@a,10.2.0.2@b,10.2.0.3@c`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := addSites(&config, siteArguments); err != nil {
				return err
			}
			if err := writeClusterFiles(&config, outputDirectory); err != nil {
				return err
			}
			for _, site := range config.Sites {
				if len(site.Nodes) < sitemap.ReplicaCount {
					fmt.Fprintf(command.ErrOrStderr(), "Warning: site %s has fewer than %d nodes and cannot survive the loss of one.\n", site.Name, sitemap.ReplicaCount)
				}
			}
			fmt.Fprintf(command.ErrOrStderr(), "Created %s, %s and %s/ in %s. Start each node with:\n"+
				"  roamfs node --cluster %[1]s --name %[5]s --cert %[3]s/%[5]s.pem --data /var/lib/roamfs\n"+
				"Then found each site, once:\n"+
				"  roamfs cert issue --role admin --name admin\n"+
				"  roamfs site accept-disks %[6]s --cert admin.pem\n",
				clusterFileName, authorityFileName, certificateDirectoryName, outputDirectory, config.Sites[0].Nodes[0].Name, config.Sites[0].Name)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&siteArguments, "site", nil, "a site's name and its nodes' addresses; repeat for each site")
	flags.StringVar(&config.Name, "name", "roamfs", "name of the cluster")
	flags.Uint32Var(&config.ShardCount, "shards", defaultShardCount, "number of shards at each site; it cannot change later")
	flags.DurationVar(&config.TrashRetention.Duration, "trash-retention", defaultTrashRetention, "how long removed and replaced files can be restored; 0 turns the trash off")
	flags.StringVar(&outputDirectory, "dir", ".", "directory to write to")
	markFlagsRequired(command, "site")
	return command
}

func addSites(config *cluster.Config, siteArguments []string) error {
	for _, argument := range siteArguments {
		site, err := parseSite(config, argument)
		if err != nil {
			return err
		}
		config.Sites = append(config.Sites, site)
	}
	return config.Validate()
}

func writeClusterFiles(config *cluster.Config, outputDirectory string) error {
	for _, name := range []string{clusterFileName, authorityFileName, certificateDirectoryName} {
		if err := checkAbsent(filepath.Join(outputDirectory, name)); err != nil {
			return err
		}
	}
	certificateDirectory := filepath.Join(outputDirectory, certificateDirectoryName)
	if err := os.MkdirAll(certificateDirectory, 0o755); err != nil {
		return err
	}
	authority, err := pki.NewAuthority(config.Name)
	if err != nil {
		return err
	}
	if err := authority.Save(filepath.Join(outputDirectory, authorityFileName)); err != nil {
		return err
	}
	for _, site := range config.Sites {
		for _, node := range site.Nodes {
			path := filepath.Join(certificateDirectory, node.Name+".pem")
			if err := writeCertificate(authority, getNodeIdentity(&node, &site), pki.DefaultValidity, path); err != nil {
				return err
			}
		}
	}
	return os.WriteFile(filepath.Join(outputDirectory, clusterFileName), config.Format(), 0o644)
}

func checkAbsent(path string) error {
	_, err := os.Lstat(path)
	if err == nil {
		return fmt.Errorf("%q already exists and is not overwritten", path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
