package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
	"github.com/guhl-pictures/roamfs/test/harness"
)

type trashEntry struct {
	ID, Path, Type, Reason string
	Size                   uint64
	ByUID                  uint32 `json:"by_uid"`
}

func buildTrashTopology(siteCount int) *sim.Topology {
	topology := buildTopology(siteCount, 1)
	topology.SetRTT(10 * time.Millisecond)
	topology.TrashRetention.Duration = time.Hour
	return topology
}

// listTrash returns the entries with paths from directory on.
func listTrash(t *testing.T, directory string) []trashEntry {
	t.Helper()
	listing, err := operator.RunJSON[struct{ Entries []trashEntry }](t.Context(), harness.Program, "trash", "list", directory)
	harness.RequireNoError(t, err)
	for index := range listing.Entries {
		listing.Entries[index].Path = strings.TrimPrefix(listing.Entries[index].Path, directory+"/")
	}
	return listing.Entries
}

func expectTrash(t *testing.T, directory string, expected ...string) {
	t.Helper()
	var actual []string
	for _, entry := range listTrash(t, directory) {
		actual = append(actual, fmt.Sprint(entry.Path, " ", entry.Reason, " ", entry.Size))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the trash of %q has %q, expected %q", directory, actual, expected)
	}
}

// expectScriptFailure runs script as uid, and expects cause in its output.
func expectScriptFailure(t *testing.T, directory string, uid uint32, script, cause string) {
	t.Helper()
	if output, isSuccess := runScript(directory, uid, script); isSuccess || !strings.Contains(output, cause) {
		t.Errorf("%s of user %d printed %q (success %t), expected a failure with %q", script, uid, output, isSuccess, cause)
	}
}

func TestTrash(t *testing.T) {
	cluster := startClusterForUsers(t, buildTrashTopology(2))
	for name, check := range map[string]func(t *testing.T, local, remote string){
		"files": checkTrashOfFiles, "trees": checkTrashOfTrees, "selection": checkTrashSelection, "rights": checkTrashRights,
		"exposure": checkTrashExposure, "recreation": checkTrashOfRecreatedDirectories, "group": checkRestoreInheritsGroup,
		"staging": checkTrashOmitsStagingDirectories, "transactions": checkTrashOmitsTransactionFiles, "merging": checkRestoreExposesNothing,
		"sealing": checkTrashOutlastsSealing, "successors": checkTrashFollowsASealedTree,
	} {
		t.Run(name, func(t *testing.T) {
			local := cluster.GetPath("vancouver-1", name)
			harness.RequireNoError(t, os.Mkdir(local, 0o755))
			check(t, local, cluster.GetPath("tokyo-1", name))
		})
	}
	cluster.RequireCleanAudit("tokyo-1")

	local, remote := cluster.GetPath("vancouver-1", "cut"), cluster.GetPath("tokyo-1", "cut")
	requireScript(t, filepath.Dir(remote), `mkdir cut; "$0" hold cut --at tokyo; mkdir cut/tree; echo old | tee cut/file cut/tree/file; rm -r cut/file cut/tree`)
	entries := listTrash(t, local)
	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	expectScriptFailure(t, remote, 0, `"$0" trash list .`, `"./file"`)
	expectScriptFailure(t, remote, 0, `"$0" trash restore file`, "vancouver")
	requireScript(t, remote, `"$0" trash restore file --entry `+entries[0].ID+`; test "$(cat file)" = old`)
	expectScriptFailure(t, remote, 0, `"$0" trash restore tree --entry `+entries[2].ID, "2 names are restored")
}

func checkTrashOfFiles(t *testing.T, local, remote string) {
	small, large, name := generateContent(1, 100), generateContent(2, 3<<20), "-a \"b\"\n\xff"
	path := filepath.Join(local, "file")
	harness.RequireNoError(t, errors.Join(
		os.WriteFile(path, small, 0o640), os.WriteFile(path, large, 0o640), os.Truncate(path, 1<<20), os.Truncate(path, 0), os.Truncate(path, 0),
		os.WriteFile(path, large, 0o640), os.WriteFile(path+".new", small[:10], 0o640), os.Rename(path+".new", path),
		os.Link(path, filepath.Join(local, name)), os.Remove(filepath.Join(local, name)),
	))
	requireScript(t, local, `"$0" move . --to tokyo --wait; rm file`)
	expectTrash(t, remote, "file truncated 100", "file truncated 1048576", "file replaced 3145728", "-a \"b\"\n\ufffd removed 10", "file removed 10")
	for index, expected := range [][]byte{small, large[:1<<20], large} {
		requireScript(t, remote, fmt.Sprintf(`test ! -e %d; "$0" trash restore file --entry %s --as %[1]d`, index, listTrash(t, remote)[index].ID))
		harness.RequireNoError(t, errors.Join(harness.CheckContent(fmt.Sprint(local, "/", index), expected), harness.CheckContent(fmt.Sprint(remote, "/", index), expected)))
	}
	expectScriptFailure(t, local, 0, `"$0" trash restore file --as 0`, "file exists")
	expectScriptFailure(t, local, 0, `"$0" trash restore file --entry 1.2.345`, "no entry")
	expectScriptFailure(t, local, 0, `"$0" trash restore missing`, "no entry")
	expectScriptFailure(t, local, 0, `"$0" trash list missing`, "no such file")
	requireScript(t, local, `test ! -e file; "$0" trash restore file`)
	expectScriptFailure(t, local, 0, `"$0" trash restore file`, "overwrites nothing")
	_, err := harness.Program.RunCommand(t.Context(), "trash", "restore", "--", filepath.Join(remote, name))
	harness.RequireNoError(t, errors.Join(
		err, harness.CheckContent(path, small[:10]), harness.CheckContent(filepath.Join(local, name), small[:10]), harness.CheckContent(local+"/0", small),
	))
}

func checkTrashOfTrees(t *testing.T, local, remote string) {
	const describe = `find top -printf '%p %y %m %U:%G %n %s %l\n' | sort; find top -type f -printf '%p %T@ ' -exec cksum {} + | tr ' ' '\n' | sort`
	requireScript(t, local, mixedTreeScript+"; rm outside/file; head -c 300000 /dev/urandom >top/plain/deep/random; ln top/plain/deep/random top/random")
	expected := requireScript(t, local, describe)
	for _, removal := range []string{"rm -r top", `"$0" rm -r top`} {
		requireScript(t, remote, removal)
		if !slices.ContainsFunc(listTrash(t, local+"/top/plain"), func(entry trashEntry) bool { return entry.Path == "deep/random" }) {
			t.Errorf("after %s, the trash of a removed directory lacks its file: %v", removal, listTrash(t, local+"/top/plain"))
		}
		expectScriptFailure(t, remote, 0, `"$0" trash restore top/plain/a`, `ancestor "top" is missing`)
		requireScript(t, remote, `"$0" trash restore top/plain/a --as single; test "$(cat single)" = data; rm single; "$0" trash restore top`)
		for _, directory := range []string{local, remote} {
			if actual := requireScript(t, directory, describe); actual != expected {
				t.Errorf("after %s and a restore, %q has\n%s\nexpected\n%s", removal, directory, actual, expected)
			}
		}
	}
}

func checkTrashSelection(t *testing.T, local, _ string) {
	requireScript(t, local, `mkdir -p tree/sub; touch tree/sub/journal tree/sub/data tree/other; rm tree/sub/journal; rm -r tree; "$0" trash restore tree
test "$(find tree -type f | sort | xargs)" = "tree/other tree/sub/data"
rm tree/sub/data; rm -r tree/sub tree/other; echo new >tree/other; "$0" trash restore tree --since 1h
test "$(find tree -type f | sort | xargs)" = "tree/other tree/sub/data tree/sub/journal"; test "$(cat tree/other)" = new; mv tree renamed`)
	expectTrash(t, local+"/renamed", "sub/data removed 0", "sub removed 0", "other removed 0")
	// This is the state after an interrupted restore.
	requireScript(t, local, `mkdir -p partial/a/b; echo old >partial/a/b/file; touch partial/top; rm -r partial; mkdir -p partial/a
"$0" trash restore partial --since 1h; test "$(cat partial/a/b/file partial/top)" = old`)
}

func checkTrashRights(t *testing.T, local, _ string) {
	requireScript(t, local, `mkdir shared closed opened readonly; chmod 777 shared; chmod 700 closed opened
for name in shared/public shared/secret closed/file opened/file readonly/file; do echo data >$name; done
chmod 600 shared/secret; chmod 4755 shared/public; rm */*; chmod 755 opened`)
	output, _ := runScript(local, firstUID, `"$0" trash list . | grep -o '".*"' | xargs`)
	if expected := "./readonly/file ./shared/public\n"; output != expected {
		t.Errorf("another user's list has %q, expected %q", output, expected)
	}
	for _, arguments := range []string{"shared/secret", "closed/file --as shared/new", "opened/file --as shared/new", "readonly/file"} {
		expectScriptFailure(t, local, firstUID, `"$0" trash restore `+arguments, "permission denied")
	}
	output, _ = runScript(local, firstUID, `"$0" trash restore shared/public 2>/dev/null; stat -c '%u %a' shared/public`)
	if expected := fmt.Sprint(firstUID, " 755\n"); output != expected {
		t.Errorf("another user's restore has the owner and mode %q, expected %q", output, expected)
	}
}

// checkTrashExposure changes a directory two levels above a removed file.
func checkTrashExposure(t *testing.T, local, remote string) {
	requireScript(t, local, fmt.Sprintf(`chmod 777 .; mkdir -m 700 mode owner acl parent removed; mkdir -m 755 public; mkdir -m 705 narrowed
for top in *; do mkdir $top/docs; echo data >$top/docs/file; done; touch mode/docs/own; chown %d mode/docs/own; touch mode/docs/later; rm */docs/file mode/docs/own
chmod 755 mode removed; chown %[1]d owner; mv parent/docs moved; rm -r removed mode/docs/later; chmod 775 public; chmod 505 narrowed; mv public renamed`, firstUID))
	acl := permission.EncodeACL(
		permission.ACLEntry{Tag: permission.TagOwner, Access: 7}, permission.ACLEntry{Tag: permission.TagUser, Access: 5, ID: firstUID},
		permission.ACLEntry{Tag: permission.TagOwningGroup}, permission.ACLEntry{Tag: permission.TagMask, Access: 5}, permission.ACLEntry{Tag: permission.TagOther},
	)
	harness.RequireNoError(t, unix.Setxattr(local+"/acl", permission.AccessACLXattr, []byte(acl), 0))
	output, _ := runScript(remote, firstUID, `"$0" trash list . | grep -o '".*"' | sort | xargs`)
	if expected := "./mode/docs/later ./mode/docs/own ./narrowed/docs/file ./removed ./removed/docs ./renamed/docs/file\n"; output != expected {
		t.Errorf("another user's list has %q, expected %q", output, expected)
	}
	for _, directory := range []string{"mode/docs", "owner/docs", "acl/docs", "moved", "removed/docs"} {
		expectScriptFailure(t, remote, firstUID, `"$0" trash restore --as copy `+directory+"/file", "permission denied")
		requireScript(t, remote, `"$0" trash restore --as copy `+directory+"/file; rm copy")
	}
	if output, isSuccess := runScript(remote, firstUID, `"$0" trash restore --as copy renamed/docs/file`); !isSuccess {
		t.Errorf("another user's restore of a public file has failed: %s", output)
	}
}

func checkTrashOfRecreatedDirectories(t *testing.T, local, _ string) {
	for index, removal := range []string{"rm -r $top/*", "rm -r $top", "rm -r $top; mkdir $top"} {
		requireScript(t, local, fmt.Sprintf(`top=%d
for version in 1 2 3; do mkdir -p $top/render/sub; touch $top/render/sub/$version; echo $version >$top/render/log; %s; done
"$0" trash restore $top --since 1h; test "$(ls $top/render/sub | xargs)" = "1 2 3"; test "$(cat $top/render/log)" = 3`, index, removal))
	}
}

func checkTrashOmitsStagingDirectories(t *testing.T, local, _ string) {
	actual := requireScript(t, local, `mkdir shot; touch shot/scene; "$0" seal shot --as snapshot --wait >/dev/null 2>&1; rm shot/scene; "$0" restore snapshot shot >/dev/null 2>&1
mkdir shot/.roamfs-restore-1; touch shot/.roamfs-restore-1/own shot/.roamfs-restore-2; rm -r shot/.roamfs-restore-[12] shot/scene
"$0" trash restore shot --since 1h 2>/dev/null; find shot -mindepth 1 -printf '%P\n' | LC_ALL=C sort | xargs`)
	if expected := ".roamfs-restore-1 .roamfs-restore-1/own .roamfs-restore-2 scene\n"; actual != expected {
		t.Errorf("the restored names are %q, expected %q", actual, expected)
	}
}

func checkTrashOmitsTransactionFiles(t *testing.T, local, _ string) {
	const commits = `connection = sqlite3.connect("tree/shots.db", isolation_level=None)
connection.execute("create table shots(number)")
for number in range(3): connection.execute("insert into shots values(?)", (number,))
connection.close()
`
	const lock = `open("tree/old", "w").close(); lock = open("tree/lock", "w"); fcntl.lockf(lock, fcntl.LOCK_EX); open("tree/new", "w").close()
`
	for index, test := range []struct{ program, arguments, expected string }{
		{commits + `shutil.rmtree("tree")`, "", "shots.db"},
		{commits + `os.system("rm -r tree/*")`, "--since 1h", "shots.db"},
		{commits, "--since 1h", "shots.db"},
		{strings.Replace(commits, "\n", "\n"+`connection.execute("pragma journal_mode=wal")`+"\n", 1) + `os.system("rm -r tree/*")`, "--since 1h", "shots.db"},
		{lock + `shutil.rmtree("tree")`, "", "lock new old"},
		{lock + `os.remove("tree/old"); os.remove("tree/new")`, "--since 1h", "lock old"},
	} {
		actual := requireScript(t, local, fmt.Sprintf(`mkdir -p %d/tree; cd %[1]d; python3 -c 'import fcntl, os, shutil, sqlite3
%s'; "$0" trash restore tree %s 2>/dev/null; ls tree | xargs`, index, test.program, test.arguments))
		if actual != test.expected+"\n" {
			t.Errorf("after the program\n%s\nthe restored tree has %q, expected %q", test.program, actual, test.expected)
		}
	}
	requireScript(t, local, `"$0" trash restore 5/tree/new`)
}

// checkRestoreExposesNothing restores as root a file of a private directory, whose path a public one has by then.
func checkRestoreExposesNothing(t *testing.T, local, _ string) {
	const prepare = `mkdir %d; cd %[1]d; mkdir -p shot/work/docs; chmod 700 shot/work; echo data >shot/work/docs/secret; `
	for index, test := range []struct{ removal, arguments string }{
		{"rm -r shot/work; mkdir shot/work; rm -r shot", "shot --since 1h"},
		{"rm -r shot/work; mkdir -p shot/work/docs; rm -r shot", "shot --since 1h"},
		{"rm -r shot/work; mkdir -p shot/work/docs; rm -r shot/work", "shot/work --since 1h"},
		{"rm -r shot/work; mkdir shot/work", "shot --since 1h"},
		{"rm -r shot/work; mkdir -p shot/work/docs", "shot/work --since 1h"},
		{"rm -r shot/work; mkdir -p shot/work/docs", "shot/work/docs --since 1h"},
		{"rm -r shot/work; mkdir -p shot/work/docs", "shot/work/docs/secret"},
		{"rm -r shot/work/docs; chmod 755 shot/work", "shot --since 1h"},
		{"rm shot/work/docs/secret; chmod 755 shot/work", "shot --since 1h"},
		{"rm shot/work/docs/secret; chmod 755 shot/work; rm -r shot", "shot --since 1h"},
		{"rm shot/work/docs/secret; chmod 755 shot/work", "shot/work --since 1h"},
		{"rm shot/work/docs/secret; chmod 755 shot/work; mv shot/work .", "work --since 1h"},
		{"mv shot/work/docs/secret shot/work; rm shot/work/secret; chmod 755 shot/work", "shot/work/secret"},
		{"rm shot/work/docs/secret; mv shot/work/docs shot", "shot --since 1h"},
		{fmt.Sprint("rm -r shot/work; mkdir -m 700 shot/work; chown ", firstUID, " shot/work"), "shot --since 1h"},
	} {
		expectScriptFailure(t, local, 0, fmt.Sprintf(prepare, index)+test.removal+`; "$0" trash restore `+test.arguments, "admitted fewer users")
		if found := requireScript(t, local, fmt.Sprint("find ", index, " -name secret")); found != "" {
			t.Errorf("after %q, the restore of %s has created %q", test.removal, test.arguments, found)
		}
	}
	requireScript(t, local, fmt.Sprintf(prepare, 99)+`rm -r shot/work; mkdir -m 700 shot/work; "$0" trash restore shot --since 1h; test -f shot/work/docs/secret`)
	// Most of the subdirectories are in another shard than the top.
	requireScript(t, local, `mkdir done; for name in $(seq 12); do mkdir -p shot/$name; done; rm -r shot/*; mv shot done
"$0" trash restore done/shot --since 1h; test "$(ls done/shot | wc -l)" = 12`)
}

func TestTrashExposesNothingWhateverTheClocksAre(t *testing.T) {
	cluster := startClusterForUsers(t, buildTrashTopology(2))
	top := cluster.GetPath("vancouver-1")
	requireScript(t, top, `mkdir -p private/docs; chmod 700 private; touch private/docs/secret private/docs/later
		"$0" hold private --at vancouver; "$0" hold private/docs --at tokyo; "$0" move private/docs --to tokyo --wait`)
	setClocks := func(offset string) {
		for _, node := range []string{"tokyo-1", "tokyo-2", "tokyo-3"} {
			cluster.RunSimCommand("node", "set-clock", node, "--offset="+offset)
		}
	}
	setClocks("5m")
	requireScript(t, top, `rm private/docs/secret; chmod 755 private`)
	setClocks("-5m")
	requireScript(t, top, `rm private/docs/later`)
	if output, _ := runScript(top, firstUID, `"$0" trash list . | grep -o '".*"' | xargs`); output != "./private/docs/later\n" {
		t.Errorf("another user's list has %q, expected only the file that was removed after the chmod", output)
	}
}

func checkTrashOutlastsSealing(t *testing.T, local, remote string) {
	requireScript(t, local, `mkdir -p oak/textures oak/empty; echo data >oak/textures/bark; rm oak/textures/bark; "$0" seal oak --wait`)
	expectTrash(t, remote, "oak/textures/bark removed 5")
	expectTrash(t, remote+"/oak/textures", "bark removed 5")
	expectScriptFailure(t, remote, 0, `"$0" trash restore . --since 1h`, `"oak" is sealed`)
	requireScript(t, remote, `"$0" trash restore oak/textures/bark --as copy; test "$(cat copy)" = data
"$0" unseal oak; mv oak/empty renamed; "$0" trash restore oak --since 1h; test "$(cat oak/textures/bark)" = data; test ! -e oak/empty`)
}

func checkTrashFollowsASealedTree(t *testing.T, local, remote string) {
	requireScript(t, local, `mkdir -p private/staging/textures public; chmod 700 private; cd private; echo data >staging/textures/bark; rm staging/textures/bark
"$0" seal staging --wait; mv staging v1`)
	expectTrash(t, remote, "private/v1/textures/bark removed 5")
	requireScript(t, local, `"$0" unseal private/v1; "$0" seal private/v1 --wait; "$0" unseal private/v1; mv private/v1 public/v2`)
	expectTrash(t, remote+"/public", "v2/textures/bark removed 5")
	if output, _ := runScript(remote, firstUID, `"$0" trash list .`); strings.Contains(output, "bark") {
		t.Errorf("another user's list has a file that was removed in a private directory: %s", output)
	}
	requireScript(t, remote, `"$0" trash restore public/v2 --since 1h; test "$(cat public/v2/textures/bark)" = data; test ! -e private/staging`)
}

// checkRestoreInheritsGroup restores as a user outside the group of a set-group-ID directory.
func checkRestoreInheritsGroup(t *testing.T, local, _ string) {
	requireScript(t, local, fmt.Sprintf(`chgrp 500 .; chmod 2777 .; mkdir -p shot/sub; touch shot/sub/program; chown %d shot/sub/program; chmod 2755 shot/sub/program; rm -r shot`, firstUID))
	output, _ := runScript(local, firstUID, `"$0" trash restore shot 2>/dev/null; stat -c '%g %a' shot shot/sub shot/sub/program | xargs`)
	if expected := "500 2755 500 2755 500 755\n"; output != expected {
		t.Errorf("the restored tree has the groups and modes %q, expected %q", output, expected)
	}
}

// The versions total three times the capacity, and each is in another shard than the previous one as a rule.
func TestTrashYieldsItsSpaceOldestFirst(t *testing.T) {
	const capacityMiB, fileMiB, directoryCount, versionCount = 100, 10, 3, 30
	topology := buildTrashTopology(2)
	topology.Sites[0].CapacitiesMiB = []uint32{capacityMiB, capacityMiB, capacityMiB}
	cluster := harness.StartCluster(t, topology)
	root := cluster.GetPath("vancouver-1")
	getPath := func(version int) string { return fmt.Sprintf("%d/file", version%directoryCount) }
	for version := range versionCount + directoryCount {
		path, save := filepath.Join(root, getPath(version)), saveFile
		if version >= capacityMiB/fileMiB+directoryCount { // A replaced file holds its extents for seconds, and a truncated one does not.
			save = func(path string, content []byte) error { return os.WriteFile(path, content, 0o644) }
		}
		harness.RequireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), save(path, generateContent(uint64(version), fileMiB<<20+version))))
	}
	entries := listTrash(t, root)
	for index, entry := range entries {
		if version := versionCount - len(entries) + index; entry.Size != uint64(fileMiB<<20+version) {
			t.Fatalf("the trash has %v, expected the latest versions", entries)
		}
	}
	requireScript(t, root, fmt.Sprintf(`"$0" trash restore %s --as restored`, getPath(versionCount-1)))
	harness.RequireNoError(t, harness.CheckContent(root+"/restored", generateContent(versionCount-1, fileMiB<<20+versionCount-1)))

	// The move fits only instead of the trash.
	harness.RequireNoError(t, os.Mkdir(cluster.GetPath("tokyo-1", "shot"), 0o755))
	harness.RequireNoError(t, saveFile(cluster.GetPath("tokyo-1", "shot/cache"), generateContent(99, 3*fileMiB<<20)))
	harness.WaitUntil(t, "the nodes have reported their trash, and the shot has moved", func() error {
		_, err := harness.Program.RunCommand(t.Context(), "move", root+"/shot", "--to", "vancouver", "--wait")
		return err
	})
}
