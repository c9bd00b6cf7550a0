package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/guhl-pictures/roamfs/internal/lab/shotbench"
)

const (
	noteName          = "note.txt"
	noteBeforeCut     = "saved before the cut"
	noteDuringCut     = "saved during the cut"
	recoveryTimeout   = time.Minute
	recoveryPollDelay = 50 * time.Millisecond
)

// RunDemo hands a shot from one site to another, cuts that site off and heals it. It writes each
// step with its measurements to output, and fails if a step has a wrong result.
func (l Launcher) RunDemo(ctx context.Context, options ShotOptions, output io.Writer) error {
	if err := options.checkValues(2); err != nil {
		return err
	}
	return l.runScenario(ctx, options.buildTopology(), func(e *environment) error {
		demo := demoRun{shotRun{e, options}, output}
		for index, stage := range []struct {
			title string
			run   func(context.Context) error
		}{
			{sourceSite + " writes a shot", demo.writeShot},
			{fmt.Sprintf("%s loads it over a link of %s and %g Mbit/s", destinationSite, options.Link.RTT, options.Link.Mbit), demo.loadShot},
			{destinationSite + " saves in it and keeps using it, and ownership follows", demo.takeOverShot},
			{destinationSite + " is cut off from all other sites", demo.cutDestination},
			{"The links heal", demo.healLinks},
		} {
			fmt.Fprintf(output, "\n%d. %s\n", index+1, stage.title)
			if err := stage.run(ctx); err != nil {
				return err
			}
		}
		return nil
	})
}

type demoRun struct {
	shotRun
	output io.Writer
}

func (d demoRun) printResult(format string, arguments ...any) {
	fmt.Fprintf(d.output, "   "+format+"\n", arguments...)
}

// printPhase runs command on the shot and prints its figures.
func (d demoRun) printPhase(ctx context.Context, name, command, site string, mountIndex int) (Phase, error) {
	phase, err := d.measurePhase(ctx, step{name, command, d.getShot(), site, mountIndex})
	if err == nil {
		d.printResult("%s: %d files, %s MB in %.2f s, p99 %.1f ms, %s MB on the link",
			name, phase.Operations, formatMegabytes(phase.Bytes), phase.WallSeconds, phase.P99Millis, formatMegabytes(phase.WANBytes))
	}
	return phase, err
}

func (d demoRun) getNotePath(site string) string {
	return d.getPath(site, 1, d.getShot().name+"/"+noteName)
}

func (d demoRun) writeShot(ctx context.Context) error {
	_, err := d.printPhase(ctx, "write", shotbench.Generate, sourceSite, 1)
	return err
}

func (d demoRun) loadShot(ctx context.Context) error {
	cold, err := d.printPhase(ctx, "first load", shotbench.Read, destinationSite, 1)
	if err != nil {
		return err
	}
	d.printResult("the link alone needs %.2f s for these bytes", d.Link.GetTransmissionTime(cold.Bytes).Seconds())
	_, err = d.printPhase(ctx, "load on a second machine", shotbench.Read, destinationSite, 2)
	return err
}

func (d demoRun) takeOverShot(ctx context.Context) error {
	startTime := time.Now()
	if err := d.useShotUntilOwned(ctx); err != nil {
		return err
	}
	d.printResult("after %.1f s more, %s owns every file, with no command given", time.Since(startTime).Seconds(), destinationSite)
	if _, err := d.printPhase(ctx, "save", shotbench.Save, destinationSite, 1); err != nil {
		return err
	}
	if err := os.WriteFile(d.getNotePath(destinationSite), []byte(noteBeforeCut), 0o644); err != nil {
		return err
	}
	return d.readNoteAtSource(noteBeforeCut)
}

func (d demoRun) cutDestination(ctx context.Context) error {
	otherSites := slices.DeleteFunc(d.topology.GetSiteNames(), func(site string) bool { return site == destinationSite })
	if err := d.simulation.PartitionSites([]string{destinationSite}, otherSites); err != nil {
		return err
	}
	startTime := time.Now()
	if err := os.WriteFile(d.getNotePath(destinationSite), []byte(noteDuringCut), 0o644); err != nil {
		return err
	}
	d.printResult("%s overwrites %s in %.1f s, once %s's lease on it has expired", destinationSite, noteName, time.Since(startTime).Seconds(), sourceSite)
	startTime = time.Now()
	content, err := os.ReadFile(d.getNotePath(sourceSite))
	if !errors.Is(err, syscall.EHOSTUNREACH) {
		return errors.Join(fmt.Errorf("during the cut %s read %q, expected EHOSTUNREACH", sourceSite, content), err)
	}
	d.printResult("%s gets %q for it after %.1f s, not its stale copy", sourceSite, syscall.EHOSTUNREACH.Error(), time.Since(startTime).Seconds())
	if _, err := d.printPhase(ctx, "load", shotbench.Read, destinationSite, 2); err != nil {
		return err
	}
	_, err = d.printPhase(ctx, "save", shotbench.Save, destinationSite, 1)
	return err
}

func (d demoRun) healLinks(ctx context.Context) error {
	if err := d.simulation.HealNetwork(); err != nil {
		return err
	}
	startTime := time.Now()
	for err := d.readNoteAtSource(noteDuringCut); err != nil; err = d.readNoteAtSource(noteDuringCut) {
		if !errors.Is(err, syscall.EHOSTUNREACH) || time.Since(startTime) > recoveryTimeout || ctx.Err() != nil {
			return err
		}
		time.Sleep(recoveryPollDelay)
	}
	d.printResult("that is %.1f s after the heal", time.Since(startTime).Seconds())
	audit, err := d.Program.AuditCluster(ctx, d.getPath(sourceSite, 1, ""))
	if err == nil {
		d.printResult("fsck: %d fragments, %d with two owners, %d with none", audit.Fragments, audit.MultipleOwners, audit.NoOwner)
	}
	return err
}

func (d demoRun) readNoteAtSource(expected string) error {
	content, err := os.ReadFile(d.getNotePath(sourceSite))
	if err != nil {
		return err
	}
	if string(content) != expected {
		return fmt.Errorf("%s read %q from %s, expected %q", sourceSite, content, noteName, expected)
	}
	d.printResult("%s reads what %s wrote to %s: %q", sourceSite, destinationSite, noteName, content)
	return nil
}
