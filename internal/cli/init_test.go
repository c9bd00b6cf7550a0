package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
	"github.com/guhl-pictures/roamfs/internal/topology/cluster"
)

const initCommandLine = "init --site london=127.0.0.1,127.0.0.2:9000 --site tokyo=::1"

func initializeCluster(t *testing.T) {
	t.Chdir(t.TempDir())
	if _, err := executeCommand(t, initCommandLine); err != nil {
		t.Fatal(err)
	}
}

func loadCertificate(t *testing.T, path string, expected pki.Identity) *pki.Credentials {
	t.Helper()
	credentials, err := pki.LoadCredentials(path)
	if err != nil {
		t.Fatal(err)
	}
	if actual := credentials.GetIdentity(); actual != expected {
		t.Fatalf("%s: got identity %+v, expected %+v", path, actual, expected)
	}
	return credentials
}

func TestInitWritesUsableFiles(t *testing.T) {
	initializeCluster(t)
	config, err := cluster.Load("cluster.toml")
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range []string{"127.0.0.1:7400", "127.0.0.2:9000", "[::1]:7400"} {
		if actual := config.GetDialAddress(1, uint32(index+1)); actual != expected {
			t.Errorf("node %d: got address %q, expected %q", index+1, actual, expected)
		}
	}
	loadCertificate(t, "certs/tokyo-1.pem", pki.Identity{Role: pki.RoleNode, Site: 2, Name: "tokyo-1", Node: 3})
}

func TestCertIssueWritesIdentityAndPrintsSerial(t *testing.T) {
	initializeCluster(t)
	for flags, expected := range map[string]pki.Identity{
		"--role mount --site tokyo --root-squash": {Role: pki.RoleMount, Site: 2, Name: "workstation", RootSquash: true},
		"--role admin": {Role: pki.RoleAdmin, Name: "operator"},
		"--role node":  {Role: pki.RoleNode, Site: 1, Name: "london-2", Node: 2},
	} {
		output, err := executeCommand(t, "cert issue "+flags+" --name "+expected.Name)
		if err != nil {
			t.Fatal(err)
		}
		if serial := loadCertificate(t, expected.Name+".pem", expected).GetSerial(); strings.TrimSpace(output) != serial {
			t.Errorf("%s: printed %q, expected the serial %s", flags, output, serial)
		}
	}
}

func TestInitAndCertIssueRejectInvalidInput(t *testing.T) {
	initializeCluster(t)
	expectCommandErrors(t, map[string]string{
		initCommandLine:                                      "already exists",
		"init --dir new --site london":                       "must have the form",
		"init --dir new --site a=127.0.0.1,127.0.0.1":        "already used",
		"status --cert certs":                                "is a directory",
		"cert issue --role mount --name a":                   "--site must name a site",
		"cert issue --role node --name a":                    "is not a node of any site",
		"cert issue --role node --name tokyo-1 --site paris": "is not a node of paris",
		"cert issue --role admin --name authority":           "already exists",
		"cert issue --role admin --name a --root-squash":     "only to --role mount",
	})
}

func TestMembershipChangeWithoutAdminCertificateKeepsClusterFile(t *testing.T) {
	initializeCluster(t)
	expectCommandErrors(t, map[string]string{
		"node add added-1 --site tokyo --address 127.0.0.3 --cert certs/tokyo-1.pem": "expected the role admin",
		"site add added=127.0.0.4 --cert certs/tokyo-1.pem":                          "expected the role admin",
	})
	if content, err := os.ReadFile("cluster.toml"); err != nil || strings.Contains(string(content), "added-1") {
		t.Errorf("got error %v and the cluster file:\n%s", err, content)
	}
}
