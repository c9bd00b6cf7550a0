package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"sync/atomic"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
)

// ErrRevoked is the cause of a refusal of a revoked certificate.
var ErrRevoked = errors.New("certificate is revoked")

// Credentials are one holder's key and certificate, the authority that it trusts and the serial
// numbers that it refuses. They are safe for concurrent use.
type Credentials struct {
	// path is empty for credentials from ParseCredentials.
	path           string
	bundle         atomic.Pointer[bundle]
	revokedSerials atomic.Pointer[map[string]bool]
	// isSiteRemoved is the argument of AdmitRemovedSites, or nil.
	isSiteRemoved atomic.Pointer[func(site uint32) bool]
	// isEvicted is the argument of RefuseEvicted, or nil.
	isEvicted atomic.Pointer[func(identity Identity, issueTime time.Time) bool]
}

type bundle struct {
	identity    Identity
	keyPair     tls.Certificate
	authorities *x509.CertPool
}

// ParseCredentials parses a bundle from Authority.Issue.
func ParseCredentials(content []byte) (*Credentials, error) {
	parsed, err := parseBundle(content)
	if err != nil {
		return nil, err
	}
	credentials := &Credentials{}
	credentials.bundle.Store(parsed)
	credentials.revokedSerials.Store(&map[string]bool{})
	return credentials, nil
}

// LoadCredentials reads a bundle from a file that other users cannot access.
func LoadCredentials(path string) (*Credentials, error) {
	content, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	credentials, err := ParseCredentials(content)
	if err != nil {
		return nil, fmt.Errorf("certificate file %q: %w", path, err)
	}
	credentials.path = path
	return credentials, nil
}

func parseBundle(content []byte) (*bundle, error) {
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return nil, err
	}
	identity, err := ParseIdentity(keyPair.Leaf)
	if err != nil {
		return nil, err
	}
	if len(keyPair.Certificate) < 2 {
		return nil, errors.New("the authority's certificate is missing after the holder's certificate")
	}
	authorities := x509.NewCertPool()
	for _, encoded := range keyPair.Certificate[1:] {
		authority, err := x509.ParseCertificate(encoded)
		if err != nil {
			return nil, err
		}
		authorities.AddCert(authority)
	}
	options := x509.VerifyOptions{Roots: authorities, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := keyPair.Leaf.Verify(options); err != nil {
		return nil, err
	}
	keyPair.Certificate = keyPair.Certificate[:1]
	return &bundle{identity: identity, keyPair: keyPair, authorities: authorities}, nil
}

// Reload rereads the file that LoadCredentials read, so that new connections use a renewed
// certificate. The identity must not change. After an error the previous certificate stays in use.
// For credentials from ParseCredentials it does nothing.
func (credentials *Credentials) Reload() error {
	if credentials.path == "" {
		return nil
	}
	renewed, err := LoadCredentials(credentials.path)
	if err != nil {
		return err
	}
	if renewed.GetIdentity() != credentials.GetIdentity() {
		return fmt.Errorf("certificate file %q changed identity from %s to %s, which needs a restart",
			credentials.path, credentials.GetIdentity().formatURI(), renewed.GetIdentity().formatURI())
	}
	credentials.bundle.Store(renewed.bundle.Load())
	return nil
}

// GetIdentity returns the holder's identity, which never changes.
func (credentials *Credentials) GetIdentity() Identity { return credentials.bundle.Load().identity }

// GetSerial returns the serial number of the holder's certificate, as FormatSerial does.
func (credentials *Credentials) GetSerial() string {
	return FormatSerial(credentials.bundle.Load().keyPair.Leaf)
}

// GetAuthorityID returns the identifier of the authority's key, in hexadecimal.
func (credentials *Credentials) GetAuthorityID() string {
	return hex.EncodeToString(credentials.bundle.Load().keyPair.Leaf.AuthorityKeyId)
}

// GetExpiryTime returns the end of the certificate's validity.
func (credentials *Credentials) GetExpiryTime() time.Time {
	return credentials.bundle.Load().keyPair.Leaf.NotAfter
}

// SetRevokedSerials replaces the list of refused certificates. Serials are hexadecimal, in either
// case and with optional colons.
func (credentials *Credentials) SetRevokedSerials(serials []string) error {
	revoked := make(map[string]bool, len(serials))
	for _, serial := range serials {
		number, isValid := new(big.Int).SetString(strings.ReplaceAll(serial, ":", ""), 16)
		if !isValid {
			return fmt.Errorf("revoked serial number %q is not hexadecimal", serial)
		}
		revoked[number.Text(16)] = true
	}
	credentials.revokedSerials.Store(&revoked)
	return nil
}

// IsRevoked reports whether serial, a result of FormatSerial, is refused.
func (credentials *Credentials) IsRevoked(serial string) bool {
	return (*credentials.revokedSerials.Load())[serial]
}

// AdmitRemovedSites lets the nodes of a removed site connect although their certificates are revoked: a refused handshake
// looks like a cut to them, in which they would go on serving. The caller must tell them of their removal, and nothing else.
func (credentials *Credentials) AdmitRemovedSites(isSiteRemoved func(site uint32) bool) {
	credentials.isSiteRemoved.Store(&isSiteRemoved)
}

// RefuseEvicted also revokes each certificate for which isEvicted returns true.
func (credentials *Credentials) RefuseEvicted(isEvicted func(identity Identity, issueTime time.Time) bool) {
	credentials.isEvicted.Store(&isEvicted)
}

// GetIssueTime returns the second in which Authority.Issue has made certificate.
func GetIssueTime(certificate *x509.Certificate) time.Time {
	return certificate.NotBefore.Add(clockSkewAllowance)
}

// IsEvicted calls the argument of RefuseEvicted, if there was one.
func (credentials *Credentials) IsEvicted(identity Identity, issueTime time.Time) bool {
	isEvicted := credentials.isEvicted.Load()
	return isEvicted != nil && (*isEvicted)(identity, issueTime)
}

// IsRefused reports whether the certificate of identity with serial may have no connection.
func (credentials *Credentials) IsRefused(identity Identity, serial string) bool {
	isSiteRemoved := credentials.isSiteRemoved.Load()
	return credentials.IsRevoked(serial) && (identity.Role != RoleNode || isSiteRemoved == nil || !(*isSiteRemoved)(identity.Site))
}

// NewServerConfig returns a TLS configuration that accepts any unrevoked certificate of the cluster.
func (credentials *Credentials) NewServerConfig() *tls.Config {
	current := credentials.bundle.Load()
	config := credentials.newConfig(current)
	config.ClientAuth, config.ClientCAs = tls.RequireAndVerifyClientCert, current.authorities
	config.SessionTicketsDisabled = true
	return config
}

// NewClientConfig returns a TLS configuration that accepts only the given node, or AnyNode.
func (credentials *Credentials) NewClientConfig(node uint32) *tls.Config {
	current := credentials.bundle.Load()
	config := credentials.newConfig(current)
	config.ServerName, config.RootCAs = formatServerName(node), current.authorities
	return config
}

func (credentials *Credentials) newConfig(current *bundle) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Time:         clock.GetWallTime,
		Certificates: []tls.Certificate{current.keyPair},
		VerifyConnection: func(state tls.ConnectionState) error {
			certificate := state.PeerCertificates[0]
			identity, err := ParseIdentity(certificate)
			if serial := FormatSerial(certificate); err == nil && (credentials.IsRefused(identity, serial) || credentials.IsEvicted(identity, GetIssueTime(certificate))) {
				return fmt.Errorf("%s, serial %s: %w", identity, serial, ErrRevoked)
			}
			return err
		},
	}
}
