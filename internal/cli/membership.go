package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/base/atomicfile"
	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
	"github.com/guhl-pictures/roamfs/internal/topology/sitemap"
)

const membershipHelp = `

The command rewrites the cluster file, with the standard comments. Running nodes and mounts learn of
the change from the cluster; a new node needs the new file. After a failure, repeat the command.`

// newMembershipCommand completes command, which takes one argument and needs an admin certificate.
func newMembershipCommand(command *cobra.Command, run func(*membershipChange, string) error) *cobra.Command {
	var options adminOptions
	options.addFlags(command)
	markFlagsRequired(command, "cert")
	command.Args = cobra.ExactArgs(1)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return options.runWithCertificate(pki.RoleAdmin, func(client *admin.Client) error {
			// The client's Config is read-only, so the change gets a copy of its own.
			config, err := cluster.Load(options.clusterPath)
			if err != nil {
				return err
			}
			return run(&membershipChange{command: command, path: options.clusterPath, config: config, client: client}, arguments[0])
		})
	}
	return command
}

// newClusterFileCommand is newMembershipCommand for a command that replaces the cluster file, which it may do once.
func newClusterFileCommand(command *cobra.Command, run func(*membershipChange, string) error) *cobra.Command {
	runLocked := newMembershipCommand(command, run).RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, err := lockClusterFile(command.Context(), command.Flag("cluster").Value.String())
		if err != nil {
			return err
		}
		return errors.Join(runLocked(command, arguments), file.Close())
	}
	return command
}

// lockClusterFile excludes other commands until the result is closed or path is replaced. On a file system
// that refuses the lock, only reconcileClusterFile detects a concurrent command.
func lockClusterFile(ctx context.Context, path string) (*os.File, error) {
	const retryInterval = 50 * time.Millisecond
	for {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("lock the cluster file: %w", err)
		}
		isBusy := errors.Is(unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)
		locked, lockedErr := file.Stat()
		current, currentErr := os.Stat(path)
		if !isBusy && os.SameFile(locked, current) {
			return file, nil
		}
		if err := errors.Join(lockedErr, currentErr, file.Close(), clock.SleepFor(ctx, retryInterval)); err != nil {
			return nil, fmt.Errorf("lock the cluster file: %w", err)
		}
	}
}

// membershipChange is one run of a command that changes the nodes of a running cluster.
type membershipChange struct {
	command *cobra.Command
	path    string
	config  *cluster.Config
	client  *admin.Client
	// sites is set by reconcileClusterFile.
	sites []admin.SiteStatus
}

func (change *membershipChange) reconcileClusterFile() error {
	restoredNames, sites, err := change.client.ReconcileClusterFile(change.command.Context(), change.config)
	change.sites = sites
	for _, name := range restoredNames {
		change.printProgress("A restore has undone the removal of %s. Delete its certificates from revoked_serials in %s.", name, change.path)
	}
	return err
}

// writeAddition must precede the change of the cluster, so that a repeated command uses the same numbers.
func (change *membershipChange) writeAddition() error {
	if err := change.config.Validate(); err != nil {
		return err
	}
	if err := change.reconcileClusterFile(); err != nil {
		return err
	}
	return change.writeClusterFile()
}

func (change *membershipChange) writeClusterFile() error {
	if err := change.config.Validate(); err != nil {
		return err
	}
	return atomicfile.ReplaceKeepingAccess(change.path, change.config.Format())
}

func (change *membershipChange) printProgress(format string, arguments ...any) {
	fmt.Fprintf(change.command.ErrOrStderr(), format+"\n", arguments...)
}

func (change *membershipChange) findNode(name string) (*cluster.Node, *cluster.Site, error) {
	node, site := change.config.GetNodeByName(name)
	if node == nil {
		return nil, nil, fmt.Errorf("%q has no node %q", change.path, name)
	}
	return node, site, nil
}

func newNodeAddCommand() *cobra.Command {
	var siteName, address, wanAddress, rack string
	command := newClusterFileCommand(&cobra.Command{
		Use:     "add NODE --site SITE --address HOST[:PORT] [--rack RACK] --cert FILE",
		Short:   "Add a node to a running site",
		Long:    "Add a node. Once it runs, the site moves a share of its replicas and leaders to it." + membershipHelp,
		Example: "  roamfs node add tokyo-4 --site tokyo --address 10.2.0.4 --cert admin.pem",
	}, func(change *membershipChange, name string) error {
		site := change.config.GetSiteByName(siteName)
		if site == nil {
			return fmt.Errorf("--site must name a site of %q, not %q", change.path, siteName)
		}
		if rack == "" && slices.ContainsFunc(site.Nodes, func(node cluster.Node) bool { return node.Rack != "" && !node.IsRemoved }) {
			return fmt.Errorf("--rack is required, because the nodes of site %q have racks", siteName)
		}
		node := cluster.Node{Number: change.config.GetNextNodeNumber(), Name: name, Address: addDefaultPort(address), Rack: rack, IsAdded: true}
		if wanAddress != "" {
			node.WANAddress = addDefaultPort(wanAddress)
		}
		if existing, _ := change.config.GetNodeByName(name); existing == nil {
			site.Nodes = append(site.Nodes, node)
		} else if node.Number = existing.Number; !slices.Contains(site.Nodes, node) {
			return fmt.Errorf("%q already has a different node %q", change.path, name)
		}
		if err := change.writeAddition(); err != nil {
			return err
		}
		if err := change.client.AddNode(change.command.Context(), site, node); err != nil {
			return err
		}
		change.printProgress("Added %s. Run \"roamfs cert issue --role node --name %[1]s\" and start it with %s.", name, change.path)
		return nil
	})
	command.Flags().StringVar(&siteName, "site", "", "the node's site")
	command.Flags().StringVar(&address, "address", "", "the `address` that the node listens on")
	command.Flags().StringVar(&wanAddress, "wan-address", "", "the `address` that other sites dial, if it differs")
	command.Flags().StringVar(&rack, "rack", "", "the node's failure domain")
	markFlagsRequired(command, "site", "address")
	return command
}

func newNodeLabelCommand() *cobra.Command {
	var rack string
	command := newClusterFileCommand(&cobra.Command{
		Use:   "label NODE[,NODE...] --rack RACK --cert FILE",
		Short: "Set the rack of running nodes",
		Long: `Set the failure domain of nodes. The site then moves replicas in the background, until no rack has two of the same
data. "roamfs status" lists those that remain. An empty RACK removes the label.` + membershipHelp,
		Example: "  roamfs node label tokyo-1,tokyo-2,tokyo-3 --rack a --cert admin.pem",
	}, func(change *membershipChange, names string) error {
		if err := cluster.CheckRack("--rack", rack); err != nil {
			return err
		}
		sitesByNode := map[uint32]uint32{}
		for name := range strings.SplitSeq(names, ",") {
			node, site, err := change.findNode(name)
			if err != nil {
				return err
			}
			node.Rack, sitesByNode[node.Number] = rack, site.Number
		}
		if err := change.reconcileClusterFile(); err != nil {
			return err
		}
		for node, site := range sitesByNode {
			if err := change.client.LabelNode(change.command.Context(), site, node, rack); err != nil {
				return err
			}
		}
		return change.writeClusterFile()
	})
	command.Flags().StringVar(&rack, "rack", "", "the nodes' failure domain")
	markFlagsRequired(command, "rack")
	return command
}

func newNodeDrainCommand() *cobra.Command {
	var isCancelled bool
	command := newMembershipCommand(&cobra.Command{
		Use:   "drain NODE --cert FILE",
		Short: "Move all replicas off a node",
		Long: `Copy a node's replicas to the other nodes of its site, and return when it has none. The node may
be down. The site continues if the command is interrupted.`,
		Example: "  roamfs node drain tokyo-2 --cert admin.pem",
	}, func(change *membershipChange, name string) error {
		node, site, err := change.findNode(name)
		if err != nil {
			return err
		}
		if isCancelled {
			return change.client.CancelDrain(change.command.Context(), site.Number, node.Number)
		}
		printDownNodes := sync.OnceFunc(func() {
			for _, other := range change.client.GetSiteStatus(change.command.Context(), site.Number).Nodes {
				if other.Number != node.Number && other.Error != "" {
					change.printProgress("%s is down. If no other node can take the replicas, the drain waits until it runs.", other.Name)
				}
			}
		})
		return change.client.DrainNode(change.command.Context(), site.Number, node.Number, func(replicaCount int) {
			if change.printProgress("%s has %d replicas", name, replicaCount); replicaCount > 0 {
				printDownNodes()
			}
		})
	})
	command.Flags().BoolVar(&isCancelled, "cancel", false, "let the node hold replicas again")
	return command
}

func newNodeRemoveCommand() *cobra.Command {
	return newClusterFileCommand(&cobra.Command{
		Use:     "remove NODE --cert FILE",
		Short:   "Remove a drained node from the cluster",
		Long:    "Remove a node that has no replicas. If it is running, it exits." + membershipHelp,
		Example: "  roamfs node remove tokyo-2 --cert admin.pem",
	}, func(change *membershipChange, name string) error {
		node, site, err := change.findNode(name)
		if err != nil {
			return err
		}
		if err := change.reconcileClusterFile(); err != nil {
			return err
		}
		if err := change.client.RemoveNode(change.command.Context(), site.Number, node.Number); err != nil {
			return err
		}
		node.IsRemoved = true
		if err := change.writeClusterFile(); err != nil {
			return err
		}
		change.printProgress("Removed %s. Add its certificate to revoked_serials in %s.", name, change.path)
		return nil
	})
}

func newSiteCommand() *cobra.Command {
	const example = "  roamfs site add seoul=10.6.0.1,10.6.0.2,10.6.0.3 --cert admin.pem"
	return newGroupCommand("site", "Change the sites of a running cluster", example, newClusterFileCommand(&cobra.Command{
		Use:     "add NAME=HOST[:PORT][@RACK],... --cert FILE",
		Short:   "Add a site to a running cluster",
		Long:    "Add a site that owns nothing yet. Its nodes are named NAME-1, NAME-2 and so on." + membershipHelp,
		Example: example,
	}, addSite), newSiteRemoveCommand(), newSiteAcceptCommand())
}

func addSite(change *membershipChange, argument string) error {
	site, err := parseSite(change.config, argument)
	if err != nil {
		return err
	}
	if existing := change.config.GetSiteByName(site.Name); existing == nil {
		change.config.Sites = append(change.config.Sites, site)
	} else if slices.EqualFunc(existing.Nodes, site.Nodes, func(left, right cluster.Node) bool { return left.Address == right.Address }) {
		site = *existing
	} else {
		return fmt.Errorf("%q already has a different site %q", change.path, site.Name)
	}
	if err := change.writeAddition(); err != nil {
		return err
	}
	if err := change.client.AddSite(change.command.Context(), &site); err != nil {
		return err
	}
	change.printProgress("Added %s. Run \"roamfs cert issue --role node\" for each of its nodes, start them with %s, "+
		"and then run \"roamfs site accept-disks %[1]s\".", site.Name, change.path)
	return nil
}

// parseSite returns the site NAME=HOST[:PORT][@RACK],... with the next unused numbers of config.
func parseSite(config *cluster.Config, argument string) (cluster.Site, error) {
	name, addresses, ok := strings.Cut(argument, "=")
	if !ok {
		return cluster.Site{}, fmt.Errorf("site %q must have the form NAME=HOST[:PORT][,HOST[:PORT]...]", argument)
	}
	site := cluster.Site{Number: config.GetNextSiteNumber(), Name: name}
	for index, address := range strings.Split(addresses, ",") {
		address, rack, hasRack := strings.Cut(strings.TrimSpace(address), "@")
		if hasRack && rack == "" {
			return cluster.Site{}, fmt.Errorf("site %q: a rack must follow the @ after %q", name, address)
		}
		site.Nodes = append(site.Nodes, cluster.Node{
			Number: config.GetNextNodeNumber() + uint32(index), Name: fmt.Sprintf("%s-%d", name, index+1), Address: addDefaultPort(address), Rack: rack,
		})
	}
	sitemap.SetInitialPlacement(&site)
	return site, nil
}

func addDefaultPort(address string) string {
	if _, _, err := net.SplitHostPort(address); err != nil {
		return net.JoinHostPort(strings.Trim(address, "[]"), defaultNodePort)
	}
	return address
}
