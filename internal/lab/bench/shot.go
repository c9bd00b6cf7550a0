package bench

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/tomlfile"
	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/lab/sim/wan"
)

// A shot is generated at sourceSite and taken over by destinationSite.
const (
	sourceSite      = "vancouver"
	destinationSite = "tokyo"
)

const (
	// ownershipTimeout is how long a shot is used before the scenario concludes that it does not move.
	ownershipTimeout = 3 * time.Minute
	// useInterval is the pause between two loads of a shot that is in sustained use.
	useInterval = 500 * time.Millisecond
)

// ShotOptions describes a shot and the link that it crosses.
type ShotOptions struct {
	SiteCount int
	// Link is the link between the two sites of the handover.
	Link      wan.Shape
	FileCount int
	Seed      uint64
	// Duration is the length of each timed workload.
	Duration time.Duration
}

// shot is a shotbench shot in a directory below the root.
type shot struct {
	name      string
	seed      uint64
	fileCount int
}

// Phase is the result of one workload.
type Phase struct {
	Name string `json:"name"`
	shotbench.Result
	// WANBytes is the traffic in both directions of the link between the two sites of the handover.
	WANBytes int64 `json:"wan_bytes"`
}

func (o ShotOptions) checkValues(minSiteCount int) error {
	if o.SiteCount < minSiteCount || o.SiteCount > sim.DefaultSiteCount {
		return fmt.Errorf("--sites must be from %d to %d, got %d", minSiteCount, sim.DefaultSiteCount, o.SiteCount)
	}
	return o.buildWorkload(shotbench.Generate, o.getShot(), "").Validate()
}

// buildTopology gives the destination a second mount, whose caches stay cold until it is used.
func (o ShotOptions) buildTopology() *sim.Topology {
	topology := sim.NewTopology(o.SiteCount)
	topology.Sites[1].MountCount = new(uint32(2))
	topology.Links = []sim.LinkTopology{{A: sourceSite, B: destinationSite, RTT: &tomlfile.Duration{Duration: o.Link.RTT}, Mbit: &o.Link.Mbit}}
	return topology
}

func (o ShotOptions) getShot() shot { return shot{name: "shot", seed: o.Seed, fileCount: o.FileCount} }

func (o ShotOptions) buildWorkload(command string, s shot, directory string) shotbench.Options {
	workload := shotbench.NewOptions(command, directory)
	workload.Seed, workload.FileCount, workload.Duration = s.seed, s.fileCount, o.Duration
	return workload
}

// shotRun is a scenario in progress that works on shots.
type shotRun struct {
	*environment
	ShotOptions
}

// step is a workload on a shot through one mount.
type step struct {
	name, command string
	shot          shot
	site          string
	mountIndex    int
}

func (r shotRun) getWorkload(s step) shotbench.Options {
	return r.buildWorkload(s.command, s.shot, r.getPath(s.site, s.mountIndex, s.shot.name))
}

func (r shotRun) measurePhase(ctx context.Context, s step) (Phase, error) {
	startBytes, err := r.getLinkBytes()
	if err != nil {
		return Phase{}, err
	}
	result, err := shotbench.Run(ctx, r.getWorkload(s))
	if err = cmp.Or(ctx.Err(), err); err != nil {
		return Phase{}, fmt.Errorf("%s at %s: %w", s.name, s.site, err)
	}
	endBytes, err := r.getLinkBytes()
	return Phase{Name: s.name, Result: result, WANBytes: endBytes - startBytes}, err
}

func (e *environment) getLinkBytes() (int64, error) {
	status, err := e.simulation.GetStatus()
	if err != nil {
		return 0, err
	}
	link := status.Links[0] // The link between the first two sites.
	return link.BytesAToB + link.BytesBToA, nil
}

// useShotUntilOwned saves a scene and loads the shot at the destination, repeatedly, until that site owns all its bytes.
func (r shotRun) useShotUntilOwned(ctx context.Context) error {
	load := step{"sustained use", shotbench.Read, r.getShot(), destinationSite, 1}
	root := r.getPath(load.site, load.mountIndex, load.shot.name)
	for deadline := time.Now().Add(ownershipTimeout); ; time.Sleep(useInterval) {
		location, err := r.Program.LocateSubtree(ctx, root)
		if err != nil || location.HasAllBytesAt(destinationSite) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after %s of use at %s, the shot's bytes are still owned as %v", ownershipTimeout, destinationSite, location.BytesBySite)
		}
		if err := os.WriteFile(filepath.Join(root, "scene.usda"), []byte("#usda 1.0\n"), 0o644); err != nil {
			return err
		}
		if _, err := r.measurePhase(ctx, load); err != nil {
			return err
		}
	}
}
