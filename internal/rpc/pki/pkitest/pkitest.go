// Package pkitest issues in-memory credentials for tests.
package pkitest

import (
	"fmt"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

// Authority is a certificate authority whose errors fail a test.
type Authority struct {
	test      testing.TB
	authority *pki.Authority
}

// NewAuthority generates an Authority.
func NewAuthority(test testing.TB) *Authority {
	test.Helper()
	authority, err := pki.NewAuthority("test")
	if err != nil {
		test.Fatal(err)
	}
	return &Authority{test: test, authority: authority}
}

// Issue returns credentials for identity.
func (issuer *Authority) Issue(identity pki.Identity) *pki.Credentials {
	issuer.test.Helper()
	bundle, err := issuer.authority.Issue(identity, pki.DefaultValidity)
	if err != nil {
		issuer.test.Fatal(err)
	}
	credentials, err := pki.ParseCredentials(bundle)
	if err != nil {
		issuer.test.Fatal(err)
	}
	return credentials
}

// IssueNode returns credentials for a node.
func (issuer *Authority) IssueNode(site, node uint32) *pki.Credentials {
	issuer.test.Helper()
	return issuer.Issue(pki.Identity{Role: pki.RoleNode, Site: site, Node: node, Name: fmt.Sprintf("node-%d", node)})
}

// IssueMount returns credentials for a mount.
func (issuer *Authority) IssueMount(site uint32) *pki.Credentials {
	issuer.test.Helper()
	return issuer.Issue(pki.Identity{Role: pki.RoleMount, Site: site, Name: fmt.Sprintf("mount-%d", site)})
}
