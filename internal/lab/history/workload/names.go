package workload

import (
	"path"

	"golang.org/x/sys/unix"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

// useName searches for the object, and then may rename, create or unlink it. It starts where it
// found the object last, which is the name that a stale cache would still have.
func (c *client) useName(o *object, canMutate bool) {
	positionCount := len(o.positions)
	if c.drawChance(25) {
		c.listName(o, c.random.IntN(positionCount))
		return
	}
	previous, found := int(c.lastPositions[o]), -1
	for step := 0; step < positionCount && found < 0; step++ {
		position := (previous + step) % positionCount
		if lookup := c.lookUpName(o, position); lookup.IsSuccessful() {
			found, c.lastPositions[o] = position, int64(position)
		} else if !lookup.HasResult() {
			return
		}
	}
	switch {
	case !canMutate || c.drawChance(50):
		c.lookUpName(o, (previous+c.random.IntN(2))%positionCount)
	case positionCount == 1 && found < 0:
		c.createName(o)
	case positionCount == 1:
		c.runOperation(o, &history.Operation{Kind: history.KindUnlink}, func() error { return c.Unlink(o.positions[0]) })
	case found >= 0:
		// No other object has these names, so both kinds of rename have the same results, and one of several wins.
		target, flags := (found+1+c.random.IntN(2))%positionCount, uint(c.random.IntN(2))*unix.RENAME_NOREPLACE
		c.runOperation(o, &history.Operation{Kind: history.KindRename, Position: found, Target: target}, func() error {
			return c.Rename(o.positions[found], o.positions[target], flags)
		})
	}
}

func (c *client) lookUpName(o *object, position int) *history.Operation {
	operation := &history.Operation{Kind: history.KindLookUp, Position: position}
	c.runOperation(o, operation, func() error { _, err := c.GetSize(o.getProbePath(position)); return err })
	return operation
}

// listName lists the directory that contains position.
func (c *client) listName(o *object, position int) {
	directory := path.Dir(o.positions[position])
	operation := &history.Operation{Kind: history.KindList}
	c.runOperation(o, operation, func() error {
		names, err := c.ListNames(directory)
		for candidate, candidatePath := range o.positions {
			if path.Dir(candidatePath) != directory {
				continue
			}
			operation.Candidates = append(operation.Candidates, candidate)
			for _, name := range names {
				if name == path.Base(candidatePath) {
					operation.Found = append(operation.Found, candidate)
				}
			}
		}
		return err
	})
}

// createName creates the object at position 0.
func (c *client) createName(o *object) {
	c.runCalls(o, &history.Operation{Kind: history.KindCreate}, func(runCall callRunner) error {
		if o.isDirectory {
			if err := runCall(func() error { return c.MakeDirectory(o.positions[0]) }); err != nil {
				return err
			}
		}
		return c.createFile(runCall, o.getProbePath(0), history.StampHole, 0)
	})
}
