package transport

import (
	"crypto/tls"
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// mountRoleProtocol is an ALPN name that is never selected. A node offers it to get the role of a mount, which has fewer rights than its own.
const mountRoleProtocol = "roamfs-mount-role"

// UseMountRole makes an endpoint with a node's certificate a mount of that node's site, for itself and for its peers. It must precede the first connection.
func (endpoint *Endpoint) UseMountRole() { endpoint.usesMountRole = true }

// IsNodeClient reports whether the peer has a node's certificate, and the role of a mount.
func (conn *Conn) IsNodeClient() bool { return conn.certified.Role != conn.identity.Role }

func convertToMount(identity pki.Identity) pki.Identity {
	if identity.Role == pki.RoleNode {
		identity.Role, identity.Node = pki.RoleMount, 0
	}
	return identity
}

// addRoleNegotiation completes the config of a client or a server. After the handshake, getPeerIdentity applies the peer's choice to the identity in its certificate.
func (endpoint *Endpoint) addRoleNegotiation(config *tls.Config) (getPeerIdentity func(pki.Identity) pki.Identity) {
	if endpoint.usesMountRole {
		config.NextProtos = append(config.NextProtos, mountRoleProtocol)
	}
	getConfig, isPeerMount := config.GetConfigForClient, false
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		isPeerMount = slices.Contains(hello.SupportedProtos, mountRoleProtocol)
		return getConfig(hello)
	}
	return func(identity pki.Identity) pki.Identity {
		if isPeerMount {
			return convertToMount(identity)
		}
		return identity
	}
}
