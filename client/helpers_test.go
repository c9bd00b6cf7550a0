package client_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/rpc/pki"
)

var rootUser = &client.User{}

func getConfig(cluster *testcluster.Cluster, site uint32) client.Config {
	return client.Config{
		ClusterFile: cluster.WriteConfig(site), Logger: cluster.Logger,
		CertificateFile: cluster.WriteCertificate(pki.Identity{Role: pki.RoleMount, Site: site, Name: "mount"}),
	}
}

func dialSite(t testing.TB, cluster *testcluster.Cluster, site uint32) *client.Client {
	t.Helper()
	return dialWithOptions(t, cluster, site, client.Options{User: rootUser})
}

func dialWithOptions(t testing.TB, cluster *testcluster.Cluster, site uint32, options client.Options) *client.Client {
	t.Helper()
	dialled, err := client.Dial(getConfig(cluster, site), options)
	requireSuccess(t, err)
	t.Cleanup(func() { requireSuccess(t, dialled.Close(context.Background())) })
	return dialled
}

func requireSuccess(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("got error %v, expected %v", err, expected)
	}
}

func requireContent(t testing.TB, reader *client.Client, path string, expected []byte) {
	t.Helper()
	actual, err := reader.ReadFile(t.Context(), path)
	requireSuccess(t, err)
	if !bytes.Equal(actual, expected) {
		t.Fatalf("%q has %d bytes %.32q, expected %d bytes %.32q", path, len(actual), actual, len(expected), expected)
	}
}

func openFile(t testing.TB, opener *client.Client, path string, flags int) *client.File {
	t.Helper()
	file, err := opener.OpenFile(t.Context(), path, flags, 0o644)
	requireSuccess(t, err)
	return file
}

func generateBytes(seed uint64, length int) []byte {
	content := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(content)
	return content
}
