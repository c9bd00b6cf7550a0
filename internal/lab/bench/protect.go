package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/guhl-pictures/roamfs/client"
	"github.com/guhl-pictures/roamfs/internal/lab/sim"
	"github.com/guhl-pictures/roamfs/internal/topology/admin"
)

const (
	maxProtectionCost      = 0.1
	maxRecoveryPointAge    = 15 * time.Minute
	protectionRoundCount   = 3
	protectionPollInterval = 500 * time.Millisecond
	snapshotDirectory      = "/snapshots"
)

// ProtectOptions configures RunProtect.
type ProtectOptions struct {
	SealOptions
	// Interval is that of the policy, and the length of each phase.
	Interval time.Duration
}

// ProtectReport is the output of "bench protect --json".
type ProtectReport struct {
	SealReport
	// Each slice has one element per round.
	UnprotectedSaveRates []float64 `json:"unprotected_saves_per_s"`
	ProtectedSaveRates   []float64 `json:"protected_saves_per_s"`
	// CompletionSeconds is the age of each snapshot when the status first had it as complete.
	CompletionSeconds []float64 `json:"completion_s"`
}

// RunProtect saves a part of one tree without a pause, alternately without a policy and during one interval of one.
func (l Launcher) RunProtect(ctx context.Context, options ProtectOptions) (*ProtectReport, error) {
	if options.FileCount < 1 {
		return nil, fmt.Errorf("--files must be positive, got %d", options.FileCount)
	}
	report := &ProtectReport{SealReport: SealReport{Verdicts: Verdicts{Scenario: "protect"}, Seconds: map[string]float64{}}}
	err := l.runWithClients(ctx, "", sim.NewTopology(2), func(c *clientCluster) error {
		run := &protectRun{&sealRun{c, newFileSet("/tree", options.FileCount, sealedFilesPerDirectory, options.Seed, drawAssetLength), &report.SealReport}, options.Interval, report}
		return run.measureRounds(ctx)
	})
	if err != nil {
		return nil, err
	}
	return report, nil
}

type protectRun struct {
	*sealRun
	interval time.Duration
	rounds   *ProtectReport
}

func (r *protectRun) measureRounds(ctx context.Context) error {
	user := r.newClient(sourceSite)
	if err := errors.Join(r.createTree(ctx), user.Mkdir(ctx, snapshotDirectory, 0o755)); err != nil {
		return err
	}
	if _, err := r.measureStep("first_complete_snapshot", func() error {
		_, err := r.takeScheduledSnapshot(ctx, user)
		return errors.Join(err, user.Unprotect(ctx, r.set.root))
	}); err != nil {
		return err
	}
	changed := rand.New(r.set.newGenerator(-2)).Perm(len(r.set.files))[:max(len(r.set.files)/changedFileDivisor, 1)]
	var unprotectedSum, protectedSum, longestCompletion float64
	var longestSave time.Duration
	for round := range protectionRoundCount {
		r.reportProgress("Round %d of %d", round+1, protectionRoundCount)
		unprotected, err := r.saveDuring(ctx, user, changed, func() error { return r.waitOneInterval(ctx, time.Now()) })
		if err != nil {
			return err
		}
		var completion float64
		protected, err := r.saveDuring(ctx, user, changed, func() (err error) {
			start := time.Now()
			completion, err = r.takeScheduledSnapshot(ctx, user)
			return errors.Join(err, user.Unprotect(ctx, r.set.root), r.waitOneInterval(ctx, start))
		})
		if err != nil {
			return err
		}
		r.rounds.UnprotectedSaveRates, r.rounds.ProtectedSaveRates = append(r.rounds.UnprotectedSaveRates, unprotected.rate), append(r.rounds.ProtectedSaveRates, protected.rate)
		r.rounds.CompletionSeconds = append(r.rounds.CompletionSeconds, completion)
		unprotectedSum, protectedSum = unprotectedSum+unprotected.rate, protectedSum+protected.rate
		longestCompletion, longestSave = max(longestCompletion, completion), max(longestSave, protected.longestSave)
	}
	cost := 1 - protectedSum/unprotectedSum
	r.report.addTarget(fmt.Sprintf("protection costs saves at most %.0f%%", 100*maxProtectionCost), cost <= maxProtectionCost,
		"%.1f%% with a snapshot every %v; the longest save took %.3f s", 100*cost, r.interval, longestSave.Seconds())
	r.report.addTarget(fmt.Sprintf("the recovery point is at most %v old", maxRecoveryPointAge), r.interval.Seconds()+longestCompletion <= maxRecoveryPointAge.Seconds(),
		"the interval and at most %.1f s for %d files", longestCompletion, len(r.set.files))
	return nil
}

func (r *protectRun) waitOneInterval(ctx context.Context, start time.Time) error {
	sleepUntil(ctx, start.Add(r.interval))
	return ctx.Err()
}

// takeScheduledSnapshot sets the policy, whose next snapshot must be due. It returns the age of that when it is complete.
func (r *protectRun) takeScheduledSnapshot(ctx context.Context, user *client.Client) (ageSeconds float64, err error) {
	start := time.Now()
	options := client.ProtectOptions{Into: snapshotDirectory, Every: r.interval, Keep: r.interval, CopyAt: []string{destinationSite}}
	if err := user.Protect(ctx, r.set.root, options); err != nil {
		return 0, err
	}
	var protections []admin.Protection
	for time.Since(start) < maxRecoveryPointAge && sleepUntil(ctx, time.Now().Add(protectionPollInterval)) {
		status, err := r.getStatus(ctx)
		if err != nil {
			return 0, err
		}
		if protections = status.Protections; len(protections) == 1 && protections[0].IsOffSite && protections[0].RecoveryPoint.After(start) {
			return protections[0].AgeSeconds, nil
		}
	}
	return 0, errors.Join(ctx.Err(), fmt.Errorf("no snapshot became complete; the status has %+v", protections))
}
