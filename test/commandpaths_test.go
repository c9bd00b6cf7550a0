package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/guhl-pictures/roamfs/test/harness"
)

func TestCommandsFollowAWorkingDirectoryThatAnotherMountHasReplaced(t *testing.T) {
	cluster := startTreeCluster(t, 2)
	owner, caller := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	for index, test := range []struct{ command, check string }{
		{`"$0" rm -r renders`, `! [ -e renders ]`},
		{`"$0" chmod -R 700 .`, `[ $(stat -c %a renders/frame) = 700 ]`},
		{`"$0" chown -R 2002 ../shot/renders`, `[ $(stat -c %u renders/frame) = 2002 ]`},
		{`"$0" rm -r /proc/self/cwd/renders`, `! [ -e renders ]`},
		{`"$0" seal renders --as snapshot`, `[ $(cat snapshot/frame) = shot ]`},
		{`"$0" quota set . --files 1000`, `"$0" usage . --json | grep -q 1000`},
		{`echo renders/frame own | tr ' ' '\n' | "$0" prefetch --files-from - --wait`, `true`},
	} {
		top := fmt.Sprint(owner, "/", index)
		requireScript(t, owner, fmt.Sprintf(`mkdir %[1]d; cd %[1]d; mkdir -p archive shot/renders next/renders; touch shot/own; for d in shot next; do echo $d >$d/renders/frame; done`, index))
		expected := listTree(t, top+"/next")
		requireScript(t, fmt.Sprint(caller, "/", index, "/shot"), fmt.Sprintf(`mv %[1]s/shot %[1]s/archive; mv %[1]s/next %[1]s/shot; %s`, top, test.command))
		requireScript(t, top+"/archive/shot", test.check)
		if actual := listTree(t, top+"/shot"); actual != expected {
			t.Errorf("%s has changed the new directory from\n%s to\n%s", test.command, expected, actual)
		}
	}
}

// Each case runs in a mount namespace of its own, where "alias" is a bind mount of "show".
func TestTreeCommandsAgreeWithCoreutilsBesideOtherMounts(t *testing.T) {
	cluster := startTreeCluster(t, 1)
	for index, test := range []struct{ setup, command string }{
		{"mount -t tmpfs none show/shot/cache", "rm -r alias/shot/cache"},
		{"mount -t tmpfs none alias/shot/cache", "rm -r show/shot/cache"},
		{"mount -t tmpfs none show/shot/cache", "chmod -R 700 alias/shot"},
		{"cd show/shot; mount --bind $top/other $top/show/shot", "rm -r renders"},
		{"cd show/shot; mount --bind $top/other $top/show", "chmod -R 700 renders"},
		{"cd show/shot/renders; mount --bind $top/other $top/show/shot", "rm -r ../renders"},
		{"cd alias; mount --bind $top/other $top/alias", "rm -r shot/renders"},
		{"exec 7<show/shot; mount --bind other show/shot", "rm -r /proc/self/fd/7/renders"},
		{"mount --bind other show/shot/cache", "rm -r show/shot/cache/renders"},
	} {
		var results []string
		for _, variant := range []struct{ parent, program string }{{string(cluster.Directory), ""}, {cluster.GetPath("vancouver-1"), string(harness.Program)}} {
			top := filepath.Join(variant.parent, fmt.Sprint("case", index))
			harness.RequireNoError(t, os.Mkdir(top, 0o755))
			requireScript(t, top, `mkdir -p alias show/shot/cache show/shot/renders other/renders other/shot/renders; touch show/shot/renders/own other/renders/other other/shot/renders/other`)
			_, isSuccess := runScript(top, 0, fmt.Sprintf(`unshare --mount sh -ec 'top=$PWD; mount --bind show alias; %s; %s %s'`, test.setup, variant.program, test.command))
			results = append(results, fmt.Sprintf("success %t\n%s", isSuccess, listTree(t, top)))
		}
		if results[0] != results[1] {
			t.Errorf("%q after %q gave %s\nand coreutils %s", test.command, test.setup, results[1], results[0])
		}
	}
}

func TestTreeRemovalSeesAMountPointBelowARenamedDirectory(t *testing.T) {
	cluster := startTreeCluster(t, 2)
	own, other := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	for index, suffix := range []string{"", "/cache/file"} {
		requireScript(t, own, fmt.Sprintf(`mkdir -p shot/cache; touch shot/cache/file
			unshare --mount sh -ec 'mount -t tmpfs none shot/cache; mv %[1]s/shot %[1]s/%[2]d; ! "$0" rm -r %[2]d%[3]s' "$0"; test -e %[1]s/%[2]d/cache/file`, other, index, suffix))
	}
}

func TestCommandsSeeAMountPointThatHasMovedBelowTheirPath(t *testing.T) {
	cluster := startTreeCluster(t, 2)
	own, other := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	for index, command := range []string{"rm -r $top", "chmod -R 700 $top", "seal $top", "seal $top/deep/shot/cache/directory", "rm -r $top/link/file"} {
		requireScript(t, own, fmt.Sprintf(`export top=%[2]d; mkdir -p shot/cache/directory $top/deep; touch shot/cache/file; chmod 644 shot/cache/file; ln -s deep/shot/cache $top/link
			unshare --mount sh -ec 'mount -t tmpfs none shot/cache; mv %[1]s/shot %[1]s/$top/deep; ! "$0" %[3]s' "$0"
			cd %[1]s/$top/deep/shot/cache; test $(stat -c %%a file) = 644; touch directory/new`, other, index, command))
	}
}

func TestCommandFollowsALinkBelowACoveredWorkingDirectory(t *testing.T) {
	requireScript(t, startTreeCluster(t, 1).GetPath("vancouver-1"), `mkdir -p work/nested meant cover/nested; touch meant/file cover/nested/file; ln -s nested work/link
		unshare --mount sh -ec 'top=$PWD; mount --bind meant work/nested; cd work; mount --bind $top/cover $top/work; "$0" rm -r link/file' "$0"
		test -e cover/nested/file; test ! -e meant/file`)
}

func TestRemovalOfASealedTreeRefusesASymbolicLink(t *testing.T) {
	top := startTreeCluster(t, 1).GetPath("vancouver-1")
	requireScript(t, top, `mkdir v1; "$0" seal v1; ln -s v1 latest`)
	for _, path := range []string{"latest", "latest/", "latest/.", "latest//././"} {
		expectScriptFailure(t, top, 0, `"$0" unseal --remove `+path, "is a symbolic link")
	}
	requireScript(t, top, `"$0" unseal --remove v1`)
}

func TestPrefetchOfManyLinksNeedsFewDescriptors(t *testing.T) {
	cluster := startTreeCluster(t, 1)
	requireScript(t, string(cluster.Directory), fmt.Sprintf(`touch %[1]s; python3 -c "
import os
for index in range(600):
    os.makedirs(f'links/{index}'); os.symlink('%[1]s', f'links/{index}/link')
"; ulimit -n 256; find links -type l | "$0" prefetch --files-from - --wait`, cluster.GetPath("vancouver-1", "file")))
}

// The commands take many round trips of the link, and each rename none.
func TestTreeCommandsReportTheTruthBesideRenames(t *testing.T) {
	const fileCount = 60
	cluster := startTreeCluster(t, 2)
	owner, caller := cluster.GetPath("vancouver-1"), cluster.GetPath("tokyo-1")
	cluster.RunSimCommand("link", "vancouver", "tokyo", "--rtt", "100ms")
	for index, test := range []struct{ command, target, unchangedFilter string }{
		{"chmod -R o-r", "a/b/c/d/e/renamed", "-perm -o=r"},
		{"chown -R 2001", "a/b/c/d/e/renamed", "! -uid 2001"},
		{"chmod -R u=g,g=o,o=x", "a/moved", "-type f ! -perm 441"}, // A second application would give 411.
		{"chown -R 2001", "a/moved", "! -uid 2001"},
	} {
		top := fmt.Sprint(owner, "/", index)
		requireScript(t, owner, fmt.Sprintf(`mkdir -p %[1]d/a/b/c/d/e; "$0" hold %[1]d --at vancouver; cd %[1]d/a/b/c/d/e; touch $(seq %d)`, index, fileCount))
		output := requireScript(t, top, fmt.Sprintf(`(for i in $(seq %d); do mv a/b/c/d/e/$i %s$i; sleep 0.01; done) & "$0" %s %s/%d || echo refused; wait`,
			fileCount, test.target, test.command, caller, index))
		if strings.Contains(output, "refused") && !strings.Contains(output, "names were moved between the directories") {
			t.Errorf("%s printed %q", test.command, output)
		}
		if unchanged := requireScript(t, top, "find . "+test.unchangedFilter); unchanged != "" && !strings.Contains(output, "refused") {
			t.Errorf("%s has succeeded beside renames to %s, and has left\n%s", test.command, test.target, unchanged)
		}
	}
}

// A batch with the whole paths would have 39 MB.
func TestTreeCommandsFinishInATreeWithLongPaths(t *testing.T) {
	cluster := startTreeCluster(t, 1)
	requireScript(t, cluster.GetPath("vancouver-1"), `python3 -c "
import os
for name in ['top'] + ['d' * 255] * 300:
    os.mkdir(name); os.chdir(name)
for index in range(512):
    open(str(index), 'w').close()
"; timeout 60 "$0" chmod -R g+w top; timeout 60 "$0" rm -r top; ! [ -e top ]`)
}
