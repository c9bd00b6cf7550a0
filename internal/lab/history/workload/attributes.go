package workload

import (
	"context"
	"io/fs"
	"slices"
	"strconv"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	// attributeNumberFlag distinguishes the number of a client of attributes from that of the client whose target it shares.
	attributeNumberFlag = 1 << 30
	xattrName           = "user.history"
	// The owner keeps all permissions. Those of the group and of others are the value of a mode.
	ownerPermissions = 0o700
	modeValueCount   = 0o100
)

// runAttributeLoad reads and changes modes and extended attributes until ctx ends.
func (c *client) runAttributeLoad(ctx context.Context) {
	for ctx.Err() == nil {
		objects := c.chooseArea().attributes
		if o := objects[c.random.IntN(len(objects))]; c.drawChance(20) && time.Now().After(c.retryTimes[o]) {
			c.setAttribute(o)
		} else {
			c.getAttribute(o)
		}
		time.Sleep(c.drawPause(c.options.ThinkTime))
	}
}

func (c *client) readFinalAttributes() {
	for _, a := range c.layout.all {
		for _, o := range a.attributes {
			c.getAttribute(o)
		}
		for _, o := range a.acls {
			c.getACL(o)
		}
	}
}

func (c *client) prepareAttributes(a *area) error {
	for _, o := range slices.Concat(a.attributes, a.acls) {
		if err := c.prepareAttribute(o); err != nil {
			return err
		}
	}
	return nil
}

func (c *client) prepareAttribute(o *object) error {
	if !o.isDirectory {
		c.prepareObject(o)
	} else if err := c.MakeDirectory(o.Path); err != nil {
		return err
	}
	if slices.Contains(o.area.acls, o) {
		c.setACL(o)
	} else {
		c.setAttribute(o)
	}
	return nil
}

func (c *client) setAttribute(o *object) {
	value := c.random.Int64()
	if !o.isXattr {
		value %= modeValueCount
	}
	c.runOperation(o, &history.Operation{Kind: history.KindSetAttribute, Value: value}, func() error {
		if o.isXattr {
			return c.SetXattr(o.Path, xattrName, strconv.AppendInt(nil, value, 10))
		}
		return c.SetMode(o.Path, fs.FileMode(ownerPermissions+value))
	})
}

func (c *client) getAttribute(o *object) {
	operation := &history.Operation{Kind: history.KindGetAttribute}
	c.runOperation(o, operation, func() error {
		if !o.isXattr {
			mode, err := c.GetMode(o.Path)
			operation.Value = int64(mode.Perm()) - ownerPermissions
			return err
		}
		text, err := c.GetXattr(o.Path, xattrName)
		if err == nil {
			operation.Value, err = strconv.ParseInt(string(text), 10, 64)
		}
		return err
	})
}
