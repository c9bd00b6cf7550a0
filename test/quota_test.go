package test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/sim/operator"
	"github.com/guhl-pictures/roamfs/internal/mount/control"
	"github.com/guhl-pictures/roamfs/test/harness"
)

func waitForUsage(t *testing.T, path string, fileCount, directoryCount uint64, bytesBySite map[string]uint64) {
	t.Helper()
	harness.WaitUntil(t, "the usage of "+path+" is exact", func() error {
		usage, err := operator.RunJSON[control.TreeUsage](t.Context(), harness.Program, "usage", path)
		if err == nil && (usage.FileCount != fileCount || usage.DirectoryCount != directoryCount || !maps.Equal(usage.BytesBySite, bytesBySite)) {
			err = fmt.Errorf("it is %+v, expected %d files, %d directories and the bytes %v", usage, fileCount, directoryCount, bytesBySite)
		}
		return err
	})
}

func TestUsageFollowsRenamesMovesAndFailovers(t *testing.T) {
	cluster := startClusterForUsers(t, buildTrashTopology(2))
	local, remote := cluster.GetPath("vancouver-1", "show"), cluster.GetPath("tokyo-1", "show")
	requireScript(t, cluster.GetPath("vancouver-1"), `mkdir -p show/a/b/c show/other; cd show; "$0" hold . --at vancouver
		head -c 1000 /dev/zero >a/b/c/small; head -c 200000 /dev/zero >a/large; ln a/large a/link; head -c 30 /dev/zero >other/note`)
	waitForUsage(t, remote, 3, 4, map[string]uint64{"vancouver": 201030})
	waitForUsage(t, remote+"/a/large", 1, 0, map[string]uint64{"vancouver": 200000})

	requireScript(t, local, `"$0" hold a/b --at tokyo; mv a/b other/b; rm a/large`)
	waitForUsage(t, local+"/other", 2, 2, map[string]uint64{"vancouver": 30, "tokyo": 1000})
	waitForUsage(t, local+"/a", 1, 0, map[string]uint64{"vancouver": 200000})

	cluster.RunSimCommand("node", "kill", "vancouver-1")
	requireScript(t, local, `rm a/link; "$0" seal other/b --as a/snapshot --wait`)
	waitForUsage(t, remote+"/a/snapshot", 1, 1, map[string]uint64{"tokyo": 1000})
	requireScript(t, local, `chmod 700 other`)
	expectScriptFailure(t, local, firstUID, `"$0" usage other`, "permission denied")
}

// waitForResult repeats save until it gives expected, which may be nil.
func waitForResult(t *testing.T, description string, expected error, save func(attempt int) error) {
	t.Helper()
	attempt := 0
	harness.WaitUntil(t, description, func() error {
		attempt++
		if err := save(attempt); !errors.Is(err, expected) {
			return fmt.Errorf("attempt %d gave %v", attempt, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
}

func TestQuotaHoldsAtAllSitesAndLosesNothingSaved(t *testing.T) {
	const fileSize = 100_000
	cluster := startClusterForUsers(t, buildTrashTopology(2))
	local, remote := cluster.GetPath("vancouver-1", "show"), cluster.GetPath("tokyo-1", "show")
	requireScript(t, cluster.GetPath("vancouver-1"), `mkdir -p show/near show/far/deep; cd show; "$0" hold . --at vancouver; "$0" hold far --at tokyo`)
	expectScriptFailure(t, local, firstUID, `"$0" quota set . --bytes 1GiB`, "only root")
	expectScriptFailure(t, local, 0, `"$0" quota set . --bytes much`, `"much" is not a size`)
	requireScript(t, local, fmt.Sprintf(`"$0" quota set . --bytes %d`, 2*fileSize))
	content := []byte(strings.Repeat("x", fileSize))
	harness.RequireNoError(t, errors.Join(os.WriteFile(local+"/near/saved", content, 0o644), os.WriteFile(remote+"/far/deep/saved", content, 0o644)))

	for _, directory := range []string{local + "/near", remote + "/far/deep"} {
		waitForResult(t, "a create in "+directory+" fails", syscall.EDQUOT, func(attempt int) error { return os.WriteFile(fmt.Sprint(directory, "/", attempt), nil, 0o644) })
		waitForResult(t, "a file in "+directory+" cannot grow", syscall.EDQUOT, func(int) error {
			file := openTestFile(t, directory+"/saved", os.O_WRONLY|os.O_APPEND)
			_, err := file.WriteString("x")
			return errors.Join(err, file.Close())
		})
		// The refused bytes fail the file's saves until the kernel has released their descriptor.
		waitForResult(t, "a write in place is saved", nil, func(int) error {
			file := openTestFile(t, directory+"/saved", os.O_WRONLY)
			_, err := file.WriteString("overwritten")
			return errors.Join(err, file.Close())
		})
		saved, err := os.ReadFile(directory + "/saved")
		if harness.RequireNoError(t, err); len(saved) < fileSize || strings.TrimRight(string(saved), "x") != "overwritten" {
			t.Fatalf("%s/saved has %d bytes that start with %.20q", directory, len(saved), saved)
		}
	}
	checkRefusalIsReportedOnce(t, local+"/near/saved")
	harness.RequireNoError(t, os.WriteFile(cluster.GetPath("vancouver-1", "outside"), content, 0o644))

	saveAtTokyo := func(attempt int) error {
		return os.WriteFile(fmt.Sprint(remote, "/far/deep/new", attempt), content[:1000], 0o644)
	}
	harness.RequireNoError(t, os.Remove(local+"/near/saved"))
	waitForResult(t, "a removal at another site frees space", nil, saveAtTokyo)

	// Half of the free space is the share of the other site.
	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	harness.WaitUntil(t, "usage reports the cut", func() error {
		if output, isSuccess := runScript(remote+"/far", 0, `"$0" usage .`); isSuccess || !strings.Contains(output, "vancouver, because it does not answer") {
			return fmt.Errorf("it printed %q", output)
		}
		return nil
	})
	harness.RequireNoError(t, os.WriteFile(remote+"/far/deep/share", content[:fileSize*2/3], 0o644))
	createAtTokyo := func(attempt int) error {
		return os.WriteFile(fmt.Sprint(remote, "/far/deep/empty", attempt), nil, 0o644)
	}
	waitForResult(t, "the share is used up", syscall.EDQUOT, createAtTokyo)
	cluster.RunSimCommand("heal")
	waitForResult(t, "the heal ends the shares", nil, func(attempt int) error { return createAtTokyo(-attempt) })

	requireScript(t, local, `"$0" quota set . --files 3`)
	waitForResult(t, "mkdir fails", syscall.EDQUOT, func(attempt int) error { return os.Mkdir(fmt.Sprint(remote, "/far/directory", attempt), 0o755) })
	requireScript(t, local, `"$0" quota clear .`)
	waitForResult(t, "the quota has ended", nil, saveAtTokyo)
}

// startFullQuota returns a directory that stays above its quota whatever becomes of its file "scene". "inner" has a quota that it does not reach.
// Each of files is NAME:DATA_BYTES, with an optional :SIZE.
func startFullQuota(t *testing.T, sceneSize int, files ...string) (show string) {
	cluster := startClusterForUsers(t, buildTrashTopology(1))
	show = cluster.GetPath("vancouver-1", "show")
	requireScript(t, cluster.GetPath("vancouver-1"), fmt.Sprintf(`mkdir -p show/inner outside/tree; touch outside/file outside/tree/file; cd show; head -c %d /dev/zero >scene
		for file in %s; do echo $file | (IFS=: read name length size; head -c $length /dev/urandom >$name; truncate -s ${size:-$length} $name); done
		truncate -s 8M ballast; "$0" quota set . --bytes 4MiB; "$0" quota set inner --bytes 1GiB`, sceneSize, strings.Join(files, " ")))
	for _, directory := range []string{show, show + "/inner"} {
		waitForResult(t, "a create fails", syscall.EDQUOT, func(attempt int) error { return os.Mkdir(fmt.Sprint(directory, "/", attempt), 0o755) })
	}
	return show
}

func TestTruncatedFileRegainsItsSizeAtAQuota(t *testing.T) {
	for _, size := range []int{1000, 300_000} {
		scene := startFullQuota(t, size) + "/scene"
		expectContent := func(description, expected string) {
			t.Helper()
			waitForResult(t, "the refused bytes are discarded", nil, func(int) error { return openTestFile(t, scene, os.O_WRONLY).Close() })
			if content, err := os.ReadFile(scene); err != nil || string(content) != expected {
				t.Fatalf("after %s, the file has %d bytes that start with %.10q (error %v), expected %d of %.10q", description, len(content), content, err, len(expected), expected)
			}
		}
		harness.RequireNoError(t, os.WriteFile(scene, []byte(strings.Repeat("a", size)), 0o644))
		expectContent("an overwrite", strings.Repeat("a", size))

		harness.RequireNoError(t, errors.Join(os.Truncate(scene, 10), os.Truncate(scene, 0), os.WriteFile(scene, []byte(strings.Repeat("b", size)), 0o644)))
		expectContent("an overwrite that follows two truncations", strings.Repeat("b", size))

		harness.RequireNoError(t, os.Truncate(scene, 0))
		expectErrno(t, "larger content", os.WriteFile(scene, []byte(strings.Repeat("c", size+1)), 0o644), syscall.EDQUOT)
		expectContent("larger content that follows a saved truncation", strings.Repeat("c", size))

		_ = openTestFile(t, scene, os.O_RDONLY).Sync() // It reports that loss.

		for _, length := range []int{size + 1, 3 << 20} {
			harness.RequireNoError(t, os.Truncate(scene, 0))
			synchronous := openTestFile(t, scene, os.O_WRONLY|os.O_SYNC)
			count, err := synchronous.WriteString(strings.Repeat("c", length))
			if harness.RequireNoError(t, synchronous.Close()); count != size || !errors.Is(err, syscall.EDQUOT) {
				t.Fatalf("a synchronous overwrite wrote %d of %d bytes and gave %v, expected %d and EDQUOT", count, length, err, size)
			}
			expectContent("a larger synchronous overwrite", strings.Repeat("c", size))
		}

		// A database rolls a refused transaction back in this way.
		file := openTestFile(t, scene, os.O_RDWR)
		_, err := file.WriteAt([]byte("dddd"), int64(size)-2)
		expectErrno(t, "growth", errors.Join(err, file.Sync()), syscall.EDQUOT)
		_, err = file.WriteAt([]byte("ee"), int64(size)-2)
		harness.RequireNoError(t, errors.Join(err, file.Truncate(int64(size)), file.Sync(), file.Close()))
		expectContent("a truncation of refused growth", strings.Repeat("c", size-2)+"ee")
	}
}

func TestRefusedOverwriteKeepsTheOldContent(t *testing.T) {
	show := startFullQuota(t, 0, "small:1000", "large:300000")
	requireScript(t, show, `head -c 400000 /dev/urandom >../outside/new; truncate -s 400000 ../outside/hole`)
	for _, name := range []string{"small", "large"} {
		requireScript(t, show, `cp `+name+` ../outside/old`)
		for _, overwrite := range []string{
			`cp ../outside/new $file`, `cp ../outside/hole $file`, `cp -p --reflink=never ../outside/new $file`, `cat ../outside/new >$file`,
			`dd if=../outside/new of=$file bs=4k`, `dd if=../outside/new of=$file bs=1M oflag=sync`, `dd if=/dev/zero of=$file bs=3M count=1 oflag=direct,sync`,
			`dd if=../outside/new of=$file conv=fsync`,
		} {
			expectScriptFailure(t, show, 0, "file="+name+"; "+overwrite, "uota exceeded")
			requireScript(t, show, `cmp `+name+` ../outside/old # After `+overwrite)
		}
		file := openTestFile(t, show+"/"+name, os.O_RDWR) // Samba truncates by descriptor.
		harness.RequireNoError(t, file.Truncate(0))
		expectErrno(t, "a larger size", file.Truncate(400_000), syscall.EDQUOT)
		expectErrno(t, "the close after it", file.Close(), syscall.EDQUOT)
		file = openTestFile(t, show+"/"+name, os.O_WRONLY)
		harness.RequireNoError(t, file.Truncate(0))
		time.Sleep(100 * time.Millisecond) // Neither the release of the previous handle nor that of its lease may save the truncation.
		_, err := file.Write(make([]byte, 400_000))
		expectErrno(t, "the next overwrite", errors.Join(err, file.Close()), syscall.EDQUOT)
		requireScript(t, show, `cmp `+name+` ../outside/old`)

		requireScript(t, show, `file=`+name+`; head -c 900 ../outside/new >$file; head -c 900 ../outside/new | cmp - $file; cp ../outside/old $file; cmp $file ../outside/old; : >$file`)
		waitForUsage(t, show+"/"+name, 1, 0, map[string]uint64{})
	}
}

// A refused write discards an unsaved truncation, so it shows whether the preceding calls have saved theirs.
func TestConfirmedTruncationIsSavedAtAQuota(t *testing.T) {
	const closeWithoutRelease = `sender, receiver = socket.socketpair(); socket.send_fds(sender, [b"x"], [writer]); os.close(writer); writer = socket.recv_fds(receiver, 1, 1)[1][0]`
	truncations := map[string]string{
		"path":   `writer = os.open(path, os.O_WRONLY); os.truncate(path, 0)`,
		"open":   `writer = os.open(path, os.O_WRONLY); os.close(os.open(path, os.O_RDONLY | os.O_TRUNC))`,
		"exec":   `writer = os.open(path, os.O_WRONLY | os.O_TRUNC); subprocess.run("true", close_fds=False)`,
		"reader": `os.open(path, os.O_RDONLY); writer = os.open(path, os.O_WRONLY | os.O_TRUNC); ` + closeWithoutRelease,
		"writer": `os.open(path, os.O_WRONLY); writer = os.open(path, os.O_WRONLY | os.O_TRUNC); ` + closeWithoutRelease,
	}
	show := startFullQuota(t, 0, "path:1000", "open:1000", "exec:1000", "reader:1000", "writer:1000")
	for name, truncation := range truncations {
		script := fmt.Sprintf(`python3 -c 'import os, socket, subprocess; path = %q; %s; os.write(writer, bytes(2000)); os.close(writer)'`, name, truncation)
		expectScriptFailure(t, show, 0, script, "uota exceeded")
		if content, err := os.ReadFile(show + "/" + name); err != nil || strings.Trim(string(content), "\x00") != "" {
			t.Errorf("the file has its old content after %s, or the read gave %v", truncation, err)
		}
	}
}

func TestTruncationAtAQuotaKeepsTheWriterOfALogUsable(t *testing.T) {
	show := startFullQuota(t, 0, "log:1000")
	requireScript(t, show, `python3 -c 'import os; writer = os.open("log", os.O_WRONLY | os.O_APPEND); os.write(writer, b"before")
os.close(os.open("log", os.O_WRONLY | os.O_TRUNC)); os.write(writer, b"after"); os.close(writer)'; test "$(cat log)" = after`)
}

func TestTrashNamesTheUserOfAnOverwriteAtAQuota(t *testing.T) {
	const uid = 1001
	show := startFullQuota(t, 1000)
	requireScript(t, show, `chmod 666 scene; chmod 777 . ../outside`)
	if output, isSuccess := runScript(show, uid, `echo new >scene; "$0" trash restore scene --as ../outside/scene`); !isSuccess {
		t.Errorf("the overwrite or the restore by user %d failed: %s", uid, output)
	}
	if entries := listTrash(t, show); len(entries) != 1 || entries[0].ByUID != uid {
		t.Errorf("the trash has %+v, expected one entry by user %d", entries, uid)
	}
}

func TestTruncatedHolesComeBackOnlyAsHoles(t *testing.T) {
	show := startFullQuota(t, 0, "sparse:200000:1T")
	requireScript(t, show, `truncate -s 0 sparse`)
	expectScriptFailure(t, show, 0, `head -c 200001 /dev/zero >>sparse`, "uota exceeded")
	requireScript(t, show, `test $(stat -c %s sparse) = 200000; truncate -s 0 sparse; dd if=/dev/zero of=sparse bs=200000 count=1 seek=1000; truncate -s 1T sparse`)
}

func TestQuotaRefusesEachAdditionAndNoRenameInsideItsTree(t *testing.T) {
	show := startFullQuota(t, 1000)
	for _, script := range []string{`mv ../outside/file .`, `mv ../outside/tree inner`, `ln ../outside/file .`, `"$0" seal ../outside/tree --as snapshot`} {
		expectScriptFailure(t, show, 0, script, "uota exceeded")
	}
	for _, paths := range [][2]string{{"/scene", "/../outside/file"}, {"/../outside/file", "/scene"}} {
		expectErrno(t, "an exchange", unix.Renameat2(unix.AT_FDCWD, show+paths[0], unix.AT_FDCWD, show+paths[1], unix.RENAME_EXCHANGE), syscall.EDQUOT)
	}
	requireScript(t, show, `mv scene inner; mv inner/scene .; ln scene ../outside/link; mv scene renamed; touch ../outside/marker`)
	waitForUsage(t, show+"/../outside", 3, 1, map[string]uint64{}) // The renamed file still counts at its first name.
}

func TestScheduledSnapshotBecomesNoOrdinaryTreeAtAQuota(t *testing.T) {
	show := startFullQuota(t, 1000)
	requireScript(t, show, `"$0" protect ../outside/tree --into .`)
	harness.WaitUntil(t, "the snapshot exists", func() error {
		if output, exists := runScript(show, 0, "ls -d *Z-tree"); !exists {
			return errors.New(output)
		}
		return nil
	})
	for _, script := range []string{`"$0" unseal *Z-tree`, `mv *Z-tree kept`} {
		expectScriptFailure(t, show, 0, script, "uota exceeded")
	}
	requireScript(t, show, `"$0" unseal --remove *Z-tree`)
}

func TestUsersSnapshotCountsOnceItsTreeIsRemoved(t *testing.T) {
	top := startClusterForUsers(t, buildTrashTopology(1)).GetPath("vancouver-1")
	requireScript(t, top, fmt.Sprintf(`mkdir -p show/shot show/snapshots; head -c 100000 /dev/zero >show/shot/cache; chown -R %d show`, firstUID))
	if output, isSuccess := runScript(top+"/show", firstUID, `"$0" protect shot --into snapshots`); !isSuccess {
		t.Fatal(output)
	}
	harness.WaitUntil(t, "the policy knows its snapshot", func() error {
		if output, _ := runScript(top, 0, `"$0" status .`); !strings.Contains(output, "10m0s  1 ") {
			return errors.New(output)
		}
		return nil
	})
	waitForUsage(t, top+"/show/snapshots", 0, 1, map[string]uint64{})
	requireScript(t, top, `rm -r show/shot`)
	waitForUsage(t, top+"/show/snapshots", 1, 1, map[string]uint64{"vancouver": 100000})
}

// Both commands involve only vancouver's files and directories.
func TestCutOfAnotherSiteEndsNoQuotaAndNoForcedRestore(t *testing.T) {
	cluster := startClusterForUsers(t, buildTrashTopology(2))
	top := cluster.GetPath("vancouver-1")
	requireScript(t, top, `mkdir show shot; touch shot/scene shot/notes; truncate -s 2M show/cache; for path in show shot; do "$0" hold $path --at vancouver; done; "$0" seal shot --as snapshot
		rm shot/scene; for path in show/cache shot/notes; do "$0" hold $path --at tokyo; done; "$0" quota set show --bytes 1MiB; touch outside`)
	waitForResult(t, "a create fails", syscall.EDQUOT, func(attempt int) error { return os.Mkdir(fmt.Sprint(top, "/show/", attempt), 0o755) })
	cluster.RunSimCommand("partition", "vancouver", "tokyo")
	expectErrno(t, "a rename into the tree", os.Rename(top+"/outside", top+"/show/outside"), syscall.EDQUOT)
	waitForResult(t, "the other site's file is unreachable", syscall.EHOSTUNREACH, func(int) error { return unix.Stat(top+"/shot/notes", new(unix.Stat_t)) })
	requireScript(t, top, `"$0" restore snapshot shot --force; test -e shot/scene`)
}

func TestQuotaForgetsARemovedSite(t *testing.T) {
	cluster := startRecoveryCluster(t, 1)
	show := cluster.GetPath("vancouver-1", "show")
	requireScript(t, cluster.GetPath("vancouver-1"), `mkdir -p show/shot; "$0" hold show --at vancouver; "$0" hold show/shot --at london; truncate -s 2M show/shot/cache; "$0" quota set show --bytes 1MiB`)
	createFile := func(attempt int) error { return os.WriteFile(fmt.Sprint(show, "/", attempt), nil, 0o644) }
	waitForResult(t, "the other site's file exceeds the quota", syscall.EDQUOT, createFile)
	cluster.RunSimCommand("site", "destroy", "london")
	harness.RequireNoError(t, removeSite(t, cluster, "london"))
	waitForResult(t, "the lost file no longer counts", nil, func(attempt int) error { return createFile(-attempt) })
}

// checkRefusalIsReportedOnce appends to path, whose quota is reached. As on a local disk, the fsync of a new descriptor
// fails if and only if a write has succeeded and been lost, and no fsync has reported that.
func checkRefusalIsReportedOnce(t *testing.T, path string) {
	syncNewDescriptor := func() error {
		file := openTestFile(t, path, os.O_RDONLY)
		return errors.Join(file.Sync(), file.Close())
	}
	_ = syncNewDescriptor() // It reports the earlier refusals.
	for _, isSynced := range []bool{false, true} {
		file := openTestFile(t, path, os.O_WRONLY|os.O_APPEND)
		_, writeErr := file.WriteString("x")
		if isSynced && writeErr == nil {
			expectErrno(t, "the fsync of an append", file.Sync(), syscall.EDQUOT)
		}
		expectErrno(t, "the append or its close", errors.Join(writeErr, file.Close()), syscall.EDQUOT)
		if err := syncNewDescriptor(); errors.Is(err, syscall.EDQUOT) != (writeErr == nil && !isSynced) {
			t.Errorf("after an append that gave %v (synced: %t), the fsync of a new descriptor gave %v", writeErr, isSynced, err)
		}
	}
}
