package test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestSiteRemoveStopsForAnOpenUnlinkedFile(t *testing.T) {
	cluster := startClusterForUsers(t, buildTopology(2, 1))
	requireScript(t, cluster.GetPath("tokyo-1"), `mkdir shot; "$0" move shot --to tokyo --wait; echo data >shot/scene`)
	openTestFile(t, cluster.GetPath("vancouver-1")+"/shot/scene", os.O_RDONLY)
	requireScript(t, cluster.GetPath("tokyo-1"), `rm shot/scene; "$0" move shot --to vancouver --wait`)
	expectLoss := func() {
		t.Helper()
		command := formatSiteRemoval(cluster)
		expectScriptFailure(t, "/", 0, command, `unlinked, but open at vancouver: "file:`)
	}
	expectLoss()
	cluster.RunSimCommand("site", "destroy", "tokyo")
	expectLoss()
}

func TestSiteRemoveListsAHeldOrphanOnlyWhileItIsReferenced(t *testing.T) {
	cluster := startClusterForUsers(t, buildTopology(2, 1))
	requireScript(t, cluster.GetPath("tokyo-1"), `mkdir shot; "$0" move shot --to tokyo --wait; echo data >shot/scene`)
	path := cluster.GetPath("vancouver-1") + "/shot/scene"
	file, reference := openTestFile(t, path, os.O_RDONLY), openTestFile(t, path, unix.O_PATH)
	harness.RequireNoError(t, errors.Join(os.Remove(path), file.Close()))
	requireScript(t, cluster.GetPath("tokyo-1"), `"$0" move shot --to vancouver --wait`)
	command := formatSiteRemoval(cluster)
	cluster.RunSimCommand("site", "destroy", "tokyo")
	expectScriptFailure(t, "/", 0, command, `unlinked, but open at vancouver: "file:`)
	harness.RequireNoError(t, reference.Close())
	requireScript(t, "/", `for attempt in $(seq 15); do `+command+` && exit; sleep 2; done; exit 1`)
}

// Without a handle, only a hold puts the file in the list of site remove.
func TestTreeRemovalLeavesAHoldOnAnOpenFile(t *testing.T) {
	cluster := startClusterForUsers(t, buildTopology(2, 1))
	requireScript(t, cluster.GetPath("tokyo-1"), `mkdir shot; "$0" move shot --to tokyo --wait; echo data >shot/scene`)
	path := cluster.GetPath("vancouver-1") + "/shot/scene"
	file := openTestFile(t, path, os.O_RDONLY)
	openTestFile(t, path, unix.O_PATH)
	requireScript(t, cluster.GetPath("vancouver-1"), `"$0" rm -r shot`)
	harness.RequireNoError(t, file.Close())
	expectScriptFailure(t, "/", 0, formatSiteRemoval(cluster), `unlinked, but open at vancouver: "file:`)
}

func formatSiteRemoval(cluster *harness.Cluster) string {
	status := cluster.ReadStatus()
	return fmt.Sprintf(`"$0" site remove tokyo --cluster %q --cert %q`, status.AdminClusterPath, status.AdminCertificatePath)
}
