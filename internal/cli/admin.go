package cli

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/rpc/transport"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

// adminOptions are the flags of the commands that can contact the nodes with their own certificate.
type adminOptions struct {
	clusterPath, certificatePath string
}

func (o *adminOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.clusterPath, "cluster", clusterFileName, "cluster `file`, used with --cert")
	command.Flags().StringVar(&o.certificatePath, "cert", "", "`file` with an admin certificate")
}

// runWithCertificate calls run with a client that contacts each site directly. The certificate must
// have one of roles.
func (o *adminOptions) runWithCertificate(roles pki.Role, run func(*admin.Client) error) error {
	config, credentials, err := loadCredentials(o.clusterPath, o.certificatePath)
	if err != nil {
		return err
	}
	if identity := credentials.GetIdentity(); identity.Role&roles == 0 {
		return fmt.Errorf("--cert %q belongs to %s, expected the role %s", o.certificatePath, identity, roles)
	}
	// The errors of calls name the connection failures that matter.
	endpoint := transport.NewEndpoint(credentials, slog.New(slog.DiscardHandler))
	endpoint.SetGeneration(config.Generation)
	defer endpoint.Close()
	return run(admin.NewClient(endpoint, config))
}

// runWithClient calls run with a client of the mount at the PATH argument, or of the certificate.
func (o *adminOptions) runWithClient(command *cobra.Command, arguments []string, run func(*admin.Client) error) error {
	if (len(arguments) == 0) == (o.certificatePath == "") {
		return errors.New("give either a PATH inside a mount or --cert")
	}
	if len(arguments) == 0 {
		return o.runWithCertificate(pki.AllRoles, run)
	}
	client, err := control.NewAdminClient(command.Context(), arguments[0])
	if err != nil {
		return err
	}
	return run(client)
}
