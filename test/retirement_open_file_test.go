package test

import (
	"fmt"
	"os"
	"testing"
)

func TestSiteRemoveStopsForAnOpenUnlinkedFile(t *testing.T) {
	cluster := startClusterForUsers(t, buildTopology(2, 1))
	requireScript(t, cluster.GetPath("tokyo-1"), `mkdir shot; "$0" move shot --to tokyo --wait; echo data >shot/scene`)
	openTestFile(t, cluster.GetPath("vancouver-1")+"/shot/scene", os.O_RDONLY)
	requireScript(t, cluster.GetPath("tokyo-1"), `rm shot/scene; "$0" move shot --to vancouver --wait`)
	expectLoss := func() {
		t.Helper()
		status := cluster.ReadStatus()
		command := fmt.Sprintf(`"$0" site remove tokyo --cluster %q --cert %q`, status.AdminClusterPath, status.AdminCertificatePath)
		expectScriptFailure(t, "/", 0, command, `unlinked, but open at vancouver: "file:`)
	}
	expectLoss()
	cluster.RunSimCommand("site", "destroy", "tokyo")
	expectLoss()
}
