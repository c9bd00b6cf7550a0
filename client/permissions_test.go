package client_test

import (
	"bytes"
	"errors"
	"io/fs"
	"math"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/testcluster"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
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
		"system namespace":   {root.SetXattr(ctx, "open", "system.nfs4_acl", nil), syscall.EOPNOTSUPP},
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

func TestClientAppliesAndInheritsACLs(t *testing.T) {
	cluster, ctx := testcluster.Start(t, testcluster.Options{}), t.Context()
	root, named := dialSite(t, cluster, 1), dialWithOptions(t, cluster, 1, client.Options{User: &client.User{UID: 1000, GID: 1000}})
	member := dialWithOptions(t, cluster, 1, client.Options{User: &client.User{UID: 1001, GID: 1001, Groups: []uint32{0}}})
	acl := []byte(permission.EncodeACL(
		permission.ACLEntry{Tag: permission.TagOwner, Access: 7}, permission.ACLEntry{Tag: permission.TagUser, ID: 1000, Access: 7},
		permission.ACLEntry{Tag: permission.TagOwningGroup, Access: 1}, permission.ACLEntry{Tag: permission.TagMask, Access: 7}, permission.ACLEntry{Tag: permission.TagOther},
	))
	requireSuccess(t, errors.Join(
		root.Mkdir(ctx, "shot", 0o700), root.SetXattr(ctx, "shot", permission.AccessACLXattr, acl), root.SetXattr(ctx, "shot", permission.DefaultACLXattr, acl),
		root.WriteFile(ctx, "shot/scene", nil, 0o666), named.WriteFile(ctx, "shot/scene", []byte("text"), 0), named.WriteFile(ctx, "shot/own", nil, 0o666),
		named.RemoveXattr(ctx, "shot/own", permission.AccessACLXattr),
	))
	if value, err := member.GetXattr(ctx, "shot", permission.DefaultACLXattr); err != nil || !bytes.Equal(value, acl) {
		t.Errorf("the default ACL is %x (%v), expected %x", value, err, acl)
	}
	_, readErr := member.ReadFile(ctx, "shot/scene")
	for description, test := range map[string]struct{ err, expected error }{
		"read by the owning group":   {readErr, syscall.EACCES},
		"create by the owning group": {member.WriteFile(ctx, "shot/new", nil, 0o666), syscall.EACCES},
		"change by a named user":     {named.RemoveXattr(ctx, "shot", permission.AccessACLXattr), syscall.EPERM},
		"default ACL of a file":      {root.SetXattr(ctx, "shot/scene", permission.DefaultACLXattr, acl), syscall.EACCES},
		"truncated ACL":              {root.SetXattr(ctx, "shot", permission.AccessACLXattr, acl[:12]), syscall.EINVAL},
	} {
		if !errors.Is(test.err, test.expected) {
			t.Errorf("%s returned %v, expected %v", description, test.err, test.expected)
		}
	}
}
