package workload

import (
	"context"
	"math"
	"math/rand/v2"
	"path"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/history"
)

const (
	// failureBackoff is how long a client only reads an object after a mutation of it failed.
	failureBackoff = 5 * time.Second
	// rotationPeriod is how long one site dominates the rotating area.
	rotationPeriod = 12 * time.Second
	// localClientRatio is the number of clients per client that uses only what its site owns.
	localClientRatio = 5
	// moveTimeout limits a request for a move, which may wait for a site that is cut off.
	moveTimeout = 2 * time.Second
)

// runGeneralLoad runs random steps on objects of Zipf-distributed popularity until ctx ends.
func (c *client) runGeneralLoad(ctx context.Context) {
	isLocal := int(c.number)/c.options.GroupCount%localClientRatio == 0
	popularity := rand.NewZipf(c.random, 1.1, 3, uint64(len(c.layout.shared.objects)-1))
	nextMoveTime := time.Now().Add(c.drawPause(c.options.MoveInterval))
	for ctx.Err() == nil {
		a := c.layout.held[c.options.Site]
		if !isLocal {
			a = c.chooseArea()
		}
		c.runStep(a.objects[popularity.Uint64()])
		if !isLocal && time.Now().After(nextMoveTime) {
			c.moveRandomFragment(ctx)
			nextMoveTime = time.Now().Add(c.drawPause(c.options.MoveInterval))
		}
		time.Sleep(c.drawPause(c.options.ThinkTime))
	}
}

func (c *client) chooseArea() *area {
	sites := c.options.Sites
	isTurn := sites[int(time.Now().UnixNano()/int64(rotationPeriod))%len(sites)] == c.options.Site
	switch percentile := c.random.IntN(100); {
	case percentile < 1 || isTurn && percentile < 45:
		return c.layout.rotating
	case percentile < 85:
		return c.layout.shared
	}
	return c.layout.held[sites[c.random.IntN(len(sites))]]
}

func (c *client) runStep(o *object) {
	canMutate := time.Now().After(c.retryTimes[o])
	switch o.Class {
	case history.ClassFile:
		c.useFile(o, canMutate)
	case history.ClassLog:
		c.useLog(o, canMutate)
	case history.ClassSave:
		c.useSave(o, canMutate)
	case history.ClassName:
		c.useName(o, canMutate)
	case history.ClassLock:
		c.holdLock(o, c.drawChance(60))
	}
}

// moveRandomFragment moves a file or a directory of the shared area, so that the sites own
// different parts of it.
func (c *client) moveRandomFragment(ctx context.Context) {
	shared := c.layout.shared
	o := shared.objects[c.random.IntN(len(shared.objects))]
	movedPath := o.Path
	if o.Class == history.ClassName || c.drawChance(30) {
		movedPath = path.Join(shared.path, subdirectories[c.random.IntN(len(subdirectories))])
	}
	c.moveToRandomSite(ctx, movedPath)
}

func (c *client) moveToRandomSite(ctx context.Context, movedPath string) {
	ctx, cancel := context.WithTimeout(ctx, moveTimeout)
	defer cancel()
	c.runOperation(&object{Object: history.Object{Path: movedPath}}, &history.Operation{Kind: history.KindMove}, func() error {
		return c.MoveTree(ctx, movedPath, c.options.Sites[c.random.IntN(len(c.options.Sites))])
	})
}

func (c *client) drawChance(percent int) bool { return c.random.IntN(100) < percent }

func (c *client) drawPause(mean time.Duration) time.Duration {
	return time.Duration(c.random.ExpFloat64() * float64(mean))
}

// drawLength returns from 1 to limit blocks, with each order of magnitude equally likely.
func (c *client) drawLength(limit int64) int64 {
	return min(limit, int64(math.Pow(1.2*float64(limit), c.random.Float64())))
}
