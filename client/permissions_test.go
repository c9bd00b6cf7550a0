package client_test

import (
	"errors"
	"io/fs"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
)

func TestClientMakesTheChecksOfAKernel(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	root, user := dialSite(t, cluster, 1), dialWithOptions(t, cluster, 1, client.Options{User: &client.User{UID: 1000, GID: 1000}})
	requireSuccess(t, errors.Join(
		root.Mkdir(ctx, "open", 0o777), root.Mkdir(ctx, "open/team", 0o777|fs.ModeSetgid), root.Mkdir(ctx, "open/foreign", 0o755),
		root.Symlink(ctx, "foreign", "open/link"), root.WriteFile(ctx, "open/setuid", nil, 0o755|fs.ModeSetuid), root.SetXattr(ctx, "open", "trusted.name", nil),
		user.WriteFile(ctx, "open/team/program", nil, 0o755|fs.ModeSetgid), user.WriteFile(ctx, "open/team/changed", nil, 0o755),
		user.Chmod(ctx, "open/team/changed", 0o755|fs.ModeSetgid), root.Chown(ctx, "open/setuid", 1, 1),
		root.Chtimes(ctx, "open/setuid", time.Time{}, time.Date(3000, 1, 1, 0, 0, 0, 0, time.UTC)),
	))
	for _, path := range []string{"open/team/program", "open/team/changed", "open/setuid"} {
		if info, err := root.Stat(ctx, path); err != nil || info.Mode() != 0o755 || path == "open/setuid" && info.ModTime().Year() != 2262 {
			t.Errorf("%q is %v (%v), expected mode 0755 and a time that does not wrap", path, info, err)
		}
	}
	if names, err := user.ListXattrs(ctx, "open"); err != nil || len(names) != 0 {
		t.Errorf("a user lists the attributes %q (%v), expected none", names, err)
	}
	oversized := strings.Repeat("x", 40<<20)
	for description, test := range map[string]struct{ err, expected error }{
		"capabilities":       {user.SetXattr(ctx, "open/team/program", "security.capability", nil), syscall.EPERM},
		"trusted attribute":  {user.SetXattr(ctx, "open/team/program", "trusted.name", nil), syscall.EPERM},
		"access list":        {root.SetXattr(ctx, "open", "system.posix_acl_access", nil), syscall.EOPNOTSUPP},
		"NUL in attribute":   {root.SetXattr(ctx, "open", "user.a\x00", nil), syscall.EINVAL},
		"oversized value":    {root.SetXattr(ctx, "open", "user.a", []byte(oversized)), syscall.E2BIG},
		"oversized target":   {root.Symlink(ctx, oversized, "open/new"), syscall.ENAMETOOLONG},
		"NUL in target":      {root.Symlink(ctx, "a\x00", "open/new"), syscall.EINVAL},
		"new parent":         {user.Rename(ctx, "open/foreign", "open/team/foreign"), syscall.EACCES},
		"removal of link/":   {root.Remove(ctx, "open/link/"), syscall.ENOTDIR},
		"rename of link/":    {root.Rename(ctx, "open/link/", "open/new"), syscall.ENOTDIR},
		"rename onto link/":  {root.Rename(ctx, "open/team", "open/link/"), syscall.ENOTDIR},
		"user ID beyond 32b": {root.Chown(ctx, "open", math.MaxUint32+1, -1), syscall.EINVAL},
	} {
		if !errors.Is(test.err, test.expected) {
			t.Errorf("%s: got error %.200v, expected %v", description, test.err, test.expected)
		}
	}
}

func TestUserSealsOwnTreeInStickyDirectory(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	user := dialWithOptions(t, cluster, 1, client.Options{User: &client.User{UID: 1000, GID: 1000}})
	requireSuccess(t, user.Mkdir(ctx, "shot", 0o755))
	requireSuccess(t, user.Seal(ctx, "shot", client.SealOptions{}))
	requireSuccess(t, user.Unseal(ctx, "shot", nil))
	requireSuccess(t, user.Seal(ctx, "shot", client.SealOptions{}))
	requireSuccess(t, user.RemoveSealed(ctx, "shot"))
}
