package cli

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

type certIssueOptions struct {
	clusterPath, authorityPath, outputPath string
	roleName, siteName, name               string
	hasRootSquash, isReadOnly              bool
	validity                               time.Duration
}

func newCertCommand() *cobra.Command {
	return newGroupCommand("cert", "Manage certificates", "  roamfs cert issue --role mount --site tokyo --name workstation42",
		newCertIssueCommand())
}

func newCertIssueCommand() *cobra.Command {
	var options certIssueOptions
	command := &cobra.Command{
		Use:   "issue --role ROLE --name NAME",
		Short: "Issue a certificate for a node, a mount or an administrator",
		Long: `Write one PEM file, readable only by its owner, with a new key, its certificate and the
authority's certificate. Print the serial number, which revoked_serials in the cluster file takes.`,
		Example: `  roamfs cert issue --role mount --site tokyo --name workstation42 --root-squash
  roamfs cert issue --role mount --site tokyo --name review-room --read-only
  roamfs cert issue --role node --name tokyo-4 --out certs/tokyo-4.pem`,
		Args: cobra.NoArgs,
		RunE: options.issueCertificate,
	}
	flags := command.Flags()
	flags.StringVar(&options.clusterPath, "cluster", clusterFileName, "cluster `file`")
	flags.StringVar(&options.authorityPath, "authority", authorityFileName, "`file` with the certificate authority's key")
	flags.StringVar(&options.roleName, "role", "", "node, mount or admin")
	flags.StringVar(&options.name, "name", "", "the holder's name in logs; for a node, its name in the cluster file")
	flags.StringVar(&options.siteName, "site", "", "the holder's site; required for a mount")
	flags.BoolVar(&options.hasRootSquash, "root-squash", false, "treat the mount's user 0 as an unprivileged user")
	flags.BoolVar(&options.isReadOnly, "read-only", false, "make the nodes refuse each change through the mount")
	flags.DurationVar(&options.validity, "validity", pki.DefaultValidity, "time until the certificate expires, in hours: 720h is 30 days")
	flags.StringVar(&options.outputPath, "out", "", "`file` to create (default NAME.pem)")
	markFlagsRequired(command, "role", "name")
	return command
}

func (o *certIssueOptions) issueCertificate(command *cobra.Command, _ []string) error {
	config, err := cluster.Load(o.clusterPath)
	if err != nil {
		return err
	}
	identity, err := o.buildIdentity(config)
	if err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(o.authorityPath)
	if err != nil {
		return err
	}
	outputPath := cmp.Or(o.outputPath, o.name+".pem")
	if err := checkAbsent(outputPath); err != nil {
		return err
	}
	if err := writeCertificate(authority, identity, o.validity, outputPath); err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(outputPath)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Wrote %s, valid until %s, with this serial number:\n", outputPath, credentials.GetExpiryTime().Format(time.DateOnly))
	_, err = fmt.Fprintln(command.OutOrStdout(), credentials.GetSerial())
	return err
}

func (o *certIssueOptions) buildIdentity(config *cluster.Config) (pki.Identity, error) {
	role, err := pki.ParseRole(o.roleName)
	if err = cmp.Or(err, cluster.CheckName("--name", o.name)); err != nil {
		return pki.Identity{}, err
	}
	if (o.hasRootSquash || o.isReadOnly) && role != pki.RoleMount {
		return pki.Identity{}, errors.New("--root-squash and --read-only apply only to --role mount")
	}
	if role == pki.RoleNode {
		node, site := config.GetNodeByName(o.name)
		if node == nil || cmp.Or(o.siteName, site.Name) != site.Name {
			return pki.Identity{}, fmt.Errorf("--name %q is not a node of %s in %q", o.name, cmp.Or(o.siteName, "any site"), o.clusterPath)
		}
		return getNodeIdentity(node, site), nil
	}
	identity := pki.Identity{Role: role, Name: o.name, RootSquash: o.hasRootSquash, IsReadOnly: o.isReadOnly}
	if site := config.GetSiteByName(o.siteName); site != nil {
		identity.Site = site.Number
	} else if role == pki.RoleMount || o.siteName != "" {
		return pki.Identity{}, fmt.Errorf("--site must name a site of %q, not %q", o.clusterPath, o.siteName)
	}
	return identity, nil
}

func getNodeIdentity(node *cluster.Node, site *cluster.Site) pki.Identity {
	return pki.Identity{Role: pki.RoleNode, Site: site.Number, Name: node.Name, Node: node.Number}
}

func writeCertificate(authority *pki.Authority, identity pki.Identity, validity time.Duration, path string) error {
	bundle, err := authority.Issue(identity, validity)
	if err != nil {
		return err
	}
	return pki.WriteKeyFile(path, bundle)
}
