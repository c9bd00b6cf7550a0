package multiraft

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/guhl-pictures/roamfs/internal/base/clock"
	"github.com/guhl-pictures/roamfs/internal/base/diskio"
	"github.com/guhl-pictures/roamfs/internal/rpc/health"
)

// exitCheckInterval separates the checks whether a damaged node may exit.
const exitCheckInterval = 250 * time.Millisecond

// scrubStore verifies the store after each pause.
func (host *Host) scrubStore(pause time.Duration, logger *slog.Logger) {
	for clock.SleepFor(host.lifetime, pause) == nil {
		if err := host.store.Scrub(host.lifetime); err != nil && !errors.Is(err, diskio.ErrDamaged) && host.lifetime.Err() == nil {
			logger.Warn("cannot verify the state database", "error", err)
		}
	}
}

// addDamage makes a damaged store degrade the node, so that other nodes lead and send the snapshots.
func (host *Host) addDamage(getConditions func() health.Conditions) func() health.Conditions {
	return func() (conditions health.Conditions) {
		if getConditions != nil {
			conditions = getConditions()
		}
		if err := host.store.GetDamage(); err != nil {
			conditions.WriteFailure = err
		}
		return conditions
	}
}

// exitAfterDamage ends the process once the store is damaged and no group needs this node to promote a learner.
// Its votes and its log are sound. A damaged row that an application needs ends the process at once.
func (host *Host) exitAfterDamage(logger *slog.Logger) {
	select {
	case <-host.store.GetDamageSignal():
	case <-host.lifetime.Done():
		return
	}
	for clock.SleepFor(host.lifetime, exitCheckInterval) == nil {
		if !slices.ContainsFunc(host.GetStatus().Groups, needsEveryVoter) {
			diskio.ExitProcess(logger, host.store.GetDamage())
		}
	}
}

// needsEveryVoter reports whether group is rebuilding a replica with two voters.
func needsEveryVoter(group GroupStatus) bool {
	return !group.IsLearner && len(group.VoterIDs) == 2 && len(group.Members) > 2
}
