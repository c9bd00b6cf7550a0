package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net/url"
	"time"
)

const (
	// DefaultValidity is the validity of a certificate unless the administrator chooses another.
	DefaultValidity   = 2 * 365 * 24 * time.Hour
	authorityValidity = 30 * 365 * 24 * time.Hour
	// clockSkewAllowance backdates certificates for machines whose wall clock is behind.
	clockSkewAllowance = 24 * time.Hour
)

// Authority is the certificate authority of a cluster, including its private key.
type Authority struct {
	keyPair tls.Certificate
}

// NewAuthority generates an authority with an Ed25519 key.
func NewAuthority(clusterName string) (*Authority, error) {
	keyPair, err := createKeyPair(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "roamfs authority of " + clusterName},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}, authorityValidity, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{keyPair: keyPair}, nil
}

// LoadAuthority reads a file written by Save.
func LoadAuthority(path string) (*Authority, error) {
	content, err := readKeyFile(path)
	if err != nil {
		return nil, err
	}
	keyPair, err := tls.X509KeyPair(content, content)
	if err != nil {
		return nil, fmt.Errorf("authority file %q: %w", path, err)
	}
	if !keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("authority file %q holds the certificate of %q, which is not an authority", path, keyPair.Leaf.Subject.CommonName)
	}
	return &Authority{keyPair: keyPair}, nil
}

// Save writes the authority's key and certificate to path with WriteKeyFile.
func (authority *Authority) Save(path string) error {
	content, err := encodeKeyPair(authority.keyPair)
	if err != nil {
		return err
	}
	return WriteKeyFile(path, content)
}

// Issue returns a PEM bundle of a new key, its certificate and the authority's certificate.
func (authority *Authority) Issue(identity Identity, validity time.Duration) ([]byte, error) {
	if err := identity.validateFields(); err != nil {
		return nil, err
	}
	if validity <= 0 {
		return nil, fmt.Errorf("certificate validity %s is not positive", validity)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.Name},
		URIs:        []*url.URL{identity.formatURI()},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role == RoleNode {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{formatServerName(identity.Node), formatServerName(AnyNode)}
	}
	keyPair, err := createKeyPair(template, validity, &authority.keyPair)
	if err != nil {
		return nil, err
	}
	keyPair.Certificate = append(keyPair.Certificate, authority.keyPair.Leaf.Raw)
	return encodeKeyPair(keyPair)
}

// createKeyPair generates a key and its certificate, which is self-signed if issuer is nil.
func createKeyPair(template *x509.Certificate, validity time.Duration, issuer *tls.Certificate) (tls.Certificate, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("generate key: %w", err)
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkewAllowance), now.Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("sign certificate of %q: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}, err
}

func encodeKeyPair(keyPair tls.Certificate) ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(keyPair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("encode private key: %w", err)
	}
	content := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	for _, certificate := range keyPair.Certificate {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return content, nil
}
