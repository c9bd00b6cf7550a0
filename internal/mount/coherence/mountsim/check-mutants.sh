#!/usr/bin/env bash
# Shows that the simulation's checks can fail. Each mutant removes one safeguard from the mount, and
# the named workloads must then report the expected kind of violation. With arguments, it checks only those mutants.
set -euo pipefail
cd "$(dirname "$0")/../../../.."
export package=./internal/mount/coherence/mountsim
# shellcheck source=tools/mutants.sh
source tools/mutants.sh

check_mutant no-marker RandomRuns/readers/idle 'early end of file' \
  mount/kernelcache/size.go 'cache.notifySize(file, marker)' '_ = marker'

check_mutant no-drop-at-recall RandomRuns/readers/idle 'stale read|zeros' \
  mount/coherence/pages.go 'selectIf(mustDrop, DropPages)' 'selectIf(mustDrop, 0)'

check_mutant no-lowering-before-short-read RandomRuns/readers/idle 'zeros from splice' \
  mount/kernelcache/fill.go 'err = cache.lowerSize(ctx, &attributes, receivedAt, uncover)' '_ = receivedAt'

check_mutant ignored-lookup-trusted RandomRuns/readers/idle 'zeros from splice|visible marker|wrong size' \
  mount/coherence/size.go 'lookup.KernelSize <= lookup.ExpectedSize' 'true'

check_mutant stalled-lookup-trusted RandomRuns/truncations/starved 'zeros from splice' \
  mount/kernelcache/lowering.go '!status.IsRunnable() && !status.IsInterruptible()' 'status != "x"'

# About one seed in 600 shows this one, so it gets the seeds of two machines.
check_mutant padding-kept-at-append 'RandomRuns/appends/(busy|idle)' 'zeros|lost data' \
  mount/coherence/pages.go 'selectIf(hadPadding, DropPages|ReportPaddingDrop)' 'selectIf(hadPadding, 0)' \
  mount/kernelcache/write.go 'mustDrop = pages.mayHaveOldPages() &&' 'mustDrop = false &&'

check_mutant fill-without-write-lease RandomRuns/stores/idle 'lost data' \
  mount/kernelcache/stores.go 'if !isNeeded {' 'if true {'

check_mutant imposed-size-ignored RandomRuns/modes/starved 'the saved blocks are|zeros in a mapping' \
  mount/kernelcache/lockedcall.go 'imposed != nil && node.pages.userCount > 0 {' 'imposed != nil && false {'

check_mutant replied-size-ignored RandomRuns/opens/preempted 'lost data|zeros in a mapping' \
  mount/kernelcache/repliedsize.go 'grant.receiver = procfs.Thread(thread)' '_ = thread'

check_mutant created-size-ignored RandomRuns/creations/idle 'lost data|zeros in a mapping' \
  mount/kernelcache/repliedsize.go 'err = errCreateOfMappedFile' '_ = errCreateOfMappedFile' \
  mount/kernelcache/grant.go 'grant.recordRepliedSize(nodeID, &node.pages, attributes)' ''

check_mutant link-count-unordered RandomRuns/links/idle 'missed link' \
  mount/kernelcache/attributes.go 'unlink != nil && attributes.LinkCount' 'false && attributes.LinkCount'

check_mutant no-hold-under-lock RandomRuns/locked/idle 'wrong position' \
  mount/kernelcache/stores.go 'cache.holdAppends(file, (*pageState).admitLockedHold, lockedHoldTimeout)' ''

check_mutant allocation-unprepared RandomRuns/locked/idle 'wrong position' \
  mount/kernelcache/lockedsize.go 'cache.backend.AcquireWriteLease(ctx, file) == nil' 'false'

check_mutant no-raise-before-allocation RandomRuns/allocations/paused 'the saved blocks are' \
  mount/kernelcache/write.go 'mustRaise = pages.storerCount > 0 &&' 'mustRaise = false &&'

wait_for_mutants
