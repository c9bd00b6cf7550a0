package pki

import (
	"crypto/x509"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var mountIdentity = Identity{Role: RoleMount, Site: 2, Name: "render farm/é&=", RootSquash: true}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got error %v, expected one containing %q", err, expected)
	}
}

func TestSavedAuthorityIssuesCredentialsThatReload(t *testing.T) {
	authorityPath, path := filepath.Join(t.TempDir(), "authority.pem"), filepath.Join(t.TempDir(), "mount.pem")
	requireNoError(requireValue(NewAuthority("studio")).Save(authorityPath))
	authority := requireValue(LoadAuthority(authorityPath))
	requireNoError(WriteKeyFile(path, requireValue(authority.Issue(mountIdentity, time.Hour))))
	if mode := requireValue(os.Stat(path)).Mode(); mode != 0o600 {
		t.Errorf("key file has mode %s", mode)
	}
	credentials := requireValue(LoadCredentials(path))
	if actual := credentials.GetIdentity(); actual != mountIdentity {
		t.Errorf("loaded identity %#v, expected %#v", actual, mountIdentity)
	}

	firstSerial := credentials.GetSerial()
	requireNoError(WriteKeyFile(path, requireValue(authority.Issue(mountIdentity, DefaultValidity))))
	requireNoError(credentials.Reload())
	renewedSerial := credentials.GetSerial()
	if renewedSerial == firstSerial || time.Until(credentials.GetExpiryTime()) < 2*time.Hour {
		t.Error("Reload kept the first certificate")
	}
	requireNoError(WriteKeyFile(path, requireValue(authority.Issue(Identity{Role: RoleAdmin, Name: "admin"}, time.Hour))))
	expectErrorText(t, credentials.Reload(), "changed identity")
	if credentials.GetSerial() != renewedSerial {
		t.Error("a failed Reload replaced the certificate")
	}

	_, err := LoadAuthority(path)
	expectErrorText(t, err, "not an authority")
	_, err = LoadCredentials(authorityPath)
	expectErrorText(t, err, "no roamfs identity")
	requireNoError(os.Chmod(path, 0o644))
	_, err = LoadCredentials(path)
	expectErrorText(t, err, "chmod 600")
}

func TestInvalidIdentitiesAreNotIssued(t *testing.T) {
	authority := requireValue(NewAuthority("studio"))
	for identity, expected := range map[Identity]string{
		{Role: AllRoles, Site: 1, Name: "a"}:           "is not node, mount or admin",
		{Role: RoleMount, Site: 1}:                     "name is empty",
		{Role: RoleMount, Name: "a"}:                   "no site number",
		{Role: RoleNode, Site: 1, Name: "a"}:           "node number 0",
		{Role: RoleMount, Site: 1, Name: "a", Node: 3}: "node number 3",
	} {
		_, err := authority.Issue(identity, time.Hour)
		expectErrorText(t, err, expected)
	}
}

func TestExpiredCertificateIsNotLoaded(t *testing.T) {
	_, err := ParseCredentials(requireValue(requireValue(NewAuthority("studio")).Issue(mountIdentity, time.Nanosecond)))
	expectErrorText(t, err, "expired")
}

func TestRevokedSerialsAcceptTheOpenSSLSpelling(t *testing.T) {
	credentials := requireValue(ParseCredentials(requireValue(requireValue(NewAuthority("studio")).Issue(mountIdentity, time.Hour))))
	requireNoError(credentials.SetRevokedSerials([]string{"0A:FF"}))
	expectErrorText(t, credentials.SetRevokedSerials([]string{"xyz"}), `"xyz" is not hexadecimal`)
	if !credentials.IsRevoked("aff") || credentials.IsRevoked(credentials.GetSerial()) {
		t.Error("expected exactly serial aff to be revoked")
	}
}

func FuzzParseIdentity(f *testing.F) {
	f.Add(mountIdentity.formatURI().String())
	f.Add("roamfs://node?name=a&site=1&node=4294967296&root_squash=false")
	f.Fuzz(func(t *testing.T, text string) {
		uri, err := url.Parse(text)
		if err != nil {
			return
		}
		identity, err := ParseIdentity(&x509.Certificate{URIs: []*url.URL{uri}})
		if err != nil {
			return
		}
		if reparsed := requireValue(ParseIdentity(&x509.Certificate{URIs: []*url.URL{identity.formatURI()}})); reparsed != identity {
			t.Fatalf("%q parsed to %#v and then to %#v", text, identity, reparsed)
		}
	})
}
