package workload

import (
	"bytes"
	"context"
	"errors"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
	"github.com/guhl-pictures/roamfs/internal/protocol/permission"
)

// The ACL of these objects admits exactly one of two users, and the index of that user is their value. So the success or the
// refusal of either user's open is a read of the value, and a stale permission is a stale read.

// firstACLUser and the next ID are the two users. Each is the only member of the group with its ID.
const firstACLUser = 61001

// runAccessLoad changes ACLs, reads them, and opens their files as the two users until ctx ends.
func (c *client) runAccessLoad(ctx context.Context) {
	mount, isMount := c.FileSystem.(*Mount)
	for ctx.Err() == nil {
		objects := c.chooseArea().acls
		switch o := objects[c.random.IntN(len(objects))]; {
		case c.drawMutation(o, 10):
			c.setACL(o)
		case isMount && os.Geteuid() == 0 && c.drawChance(75):
			c.probeACL(mount, o)
		default:
			c.getACL(o)
		}
		time.Sleep(c.drawPause(c.options.ThinkTime))
	}
}

// buildACL admits the first user by its own entry, or the second one by that of its group. The mode is the same for both.
func buildACL(value int64) []byte {
	const access = permission.Read | permission.Search
	return []byte(permission.EncodeACL(
		permission.ACLEntry{Tag: permission.TagOwner, Access: access | permission.Write},
		permission.ACLEntry{Tag: permission.TagUser, ID: firstACLUser, Access: access * permission.Access(1-value)},
		permission.ACLEntry{Tag: permission.TagOwningGroup},
		permission.ACLEntry{Tag: permission.TagGroup, ID: firstACLUser + 1, Access: access * permission.Access(value)},
		permission.ACLEntry{Tag: permission.TagMask, Access: access}, permission.ACLEntry{Tag: permission.TagOther},
	))
}

func (c *client) setACL(o *object) {
	value := c.random.Int64N(2)
	c.runOperation(o, &history.Operation{Kind: history.KindSetAttribute, Value: value}, func() error {
		return c.SetXattr(o.Path, permission.AccessACLXattr, buildACL(value))
	})
}

func (c *client) getACL(o *object) {
	operation := &history.Operation{Kind: history.KindGetAttribute}
	c.runOperation(o, operation, func() error {
		acl, err := c.GetXattr(o.Path, permission.AccessACLXattr)
		operation.Value = int64(slices.IndexFunc([]int64{0, 1}, func(value int64) bool { return bytes.Equal(acl, buildACL(value)) }))
		return err
	})
}

func (c *client) probeACL(mount *Mount, o *object) {
	userIndex := c.random.Int64N(2)
	operation := &history.Operation{Kind: history.KindGetAttribute, Value: userIndex}
	c.runOperation(o, operation, func() error {
		err := mount.openAsUser(o.Path, firstACLUser+int(userIndex))
		if errors.Is(err, unix.EACCES) {
			operation.Value, err = 1-userIndex, nil
		}
		return err
	})
}

// openAsUser opens and closes path with uid as the user and the primary group. The process must be root's.
func (m *Mount) openAsUser(path string, uid int) error {
	root := m.getRoot()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := errors.Join(unix.Setfsgid(uid), unix.Setfsuid(uid)); err != nil {
		return err
	}
	descriptor, err := unix.Openat(root, path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err == nil {
		err = unix.Close(descriptor)
	}
	return errors.Join(wrapError("open", path, err), unix.Setfsuid(0), unix.Setfsgid(os.Getegid()))
}
