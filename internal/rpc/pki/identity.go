// Package pki issues and verifies the certificates of one cluster.
//
// A cluster has one certificate authority. Every certificate names an Identity in a URI subject
// alternative name. Only node certificates are valid for servers, and each has a DNS name derived
// from its node number, so standard TLS verification proves which node a dialler reached.
package pki

import (
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
)

// Role is what a certificate permits. Roles are bits, so that a Role can also be a set of roles.
type Role uint8

// The roles of a certificate.
const (
	RoleNode Role = 1 << iota
	RoleMount
	RoleAdmin

	// AllRoles is the set of every role.
	AllRoles = RoleNode | RoleMount | RoleAdmin
)

const identityScheme = "roamfs"

var roleNames = map[Role]string{RoleNode: "node", RoleMount: "mount", RoleAdmin: "admin"}

// ParseRole is the inverse of Role.String.
func ParseRole(name string) (Role, error) {
	for role, roleName := range roleNames {
		if name == roleName {
			return role, nil
		}
	}
	return 0, fmt.Errorf("role %q is not node, mount or admin", name)
}

func (role Role) String() string {
	if name, found := roleNames[role]; found {
		return name
	}
	return fmt.Sprintf("Role(%d)", uint8(role))
}

// Identity is what a certificate states about its holder.
type Identity struct {
	Role Role
	// Site is a site number. Only an admin may have none.
	Site uint32
	// Name identifies the holder in logs.
	Name string
	// Node is non-zero exactly when Role is RoleNode.
	Node uint32
	// RootSquash makes nodes treat the holder's user 0 as an unprivileged user.
	RootSquash bool
	// IsReadOnly makes nodes refuse each change by the holder.
	IsReadOnly bool
}

func (identity Identity) String() string { return fmt.Sprintf("%s %q", identity.Role, identity.Name) }

func (identity Identity) validateFields() error {
	if _, err := ParseRole(identity.Role.String()); err != nil {
		return err
	}
	switch {
	case identity.Name == "":
		return errors.New("certificate name is empty")
	case identity.Site == 0 && identity.Role != RoleAdmin:
		return fmt.Errorf("%s has no site number", identity)
	case identity.IsReadOnly && identity.Role != RoleMount:
		return fmt.Errorf("%s is read-only, which only role mount can be", identity)
	case (identity.Node != 0) != (identity.Role == RoleNode):
		return fmt.Errorf("%s has node number %d; it must be non-zero for role node and zero otherwise", identity, identity.Node)
	}
	return nil
}

func (identity Identity) formatURI() *url.URL {
	query := url.Values{
		"name":        {identity.Name},
		"site":        {strconv.FormatUint(uint64(identity.Site), 10)},
		"node":        {strconv.FormatUint(uint64(identity.Node), 10)},
		"root_squash": {strconv.FormatBool(identity.RootSquash)},
	}
	if identity.IsReadOnly {
		query.Set("read_only", "true")
	}
	return &url.URL{Scheme: identityScheme, Host: identity.Role.String(), RawQuery: query.Encode()}
}

// identityParameters has the names that formatURI writes. Any other may be a restriction of a later version, which must not be ignored.
var identityParameters = []string{"name", "site", "node", "root_squash", "read_only"}

// ParseIdentity returns the Identity that certificate states. It does not verify certificate.
func ParseIdentity(certificate *x509.Certificate) (Identity, error) {
	if len(certificate.URIs) != 1 || certificate.URIs[0].Scheme != identityScheme {
		return Identity{}, fmt.Errorf("certificate %q has no roamfs identity", certificate.Subject.CommonName)
	}
	uri := certificate.URIs[0]
	query := uri.Query()
	for name := range query {
		if !slices.Contains(identityParameters, name) {
			return Identity{}, fmt.Errorf("certificate identity %q has the unknown parameter %q", uri, name)
		}
	}
	role, roleErr := ParseRole(uri.Host)
	site, siteErr := strconv.ParseUint(query.Get("site"), 10, 32)
	node, nodeErr := strconv.ParseUint(query.Get("node"), 10, 32)
	rootSquash, squashErr := strconv.ParseBool(query.Get("root_squash"))
	if err := errors.Join(roleErr, siteErr, nodeErr, squashErr); err != nil {
		return Identity{}, fmt.Errorf("certificate identity %q: %w", uri, err)
	}
	identity := Identity{Role: role, Site: uint32(site), Name: query.Get("name"), Node: uint32(node), RootSquash: rootSquash, IsReadOnly: query.Has("read_only")}
	return identity, identity.validateFields()
}

// AnyNode in place of a node number accepts every node of the cluster.
const AnyNode uint32 = 0

func formatServerName(node uint32) string {
	if node == AnyNode {
		return "node.roamfs.invalid"
	}
	return fmt.Sprintf("node-%d.roamfs.invalid", node)
}

// FormatSerial returns the serial number of certificate in lower-case hexadecimal.
func FormatSerial(certificate *x509.Certificate) string { return certificate.SerialNumber.Text(16) }
