#!/usr/bin/env bash
# Shows that the simulation's checks can fail. Each mutant removes one safeguard from the product
# through `go test -overlay`, and the named test must then report the expected kind of violation.
# With arguments, it checks only those mutants.
set -euo pipefail
cd "$(dirname "$0")/../../.."
export package=./internal/lab/protosim
# shellcheck source=tools/mutants.sh
source tools/mutants.sh

check_mutant ownership-check-at-apply RandomRuns 'stale or wrong read|was confirmed|stale pin|; expected|assigned twice' \
  protocol/state/transaction.go 'return makeFailure(errNotOwner)' 'return new(Result)'

check_mutant pointer-epoch-check RandomRuns 'stored pointer|is deleted|stuck tasks|CODE_UNREACHABLE' \
  protocol/state/movelog.go 'stored == nil || stored.Epoch >= move.Epoch' 'stored == nil' \
  protocol/shard/repair.go 'stored != nil && stored.Epoch < move.Epoch' 'stored != nil'

check_mutant expiry-of-newest-complete ScheduleOutlastsTheOutageOfAPart 'expiry has removed' \
  protocol/sealedtree/retention.go 'case !class.gaps.IsWithin(earlier.gaps) ||' 'case false ||'

check_mutant expiry-without-later-copy ProtectedTreeSurvives 'expiry has removed' \
  protocol/sealedtree/retention.go 'case class.isDurable ||' 'case true ||'

check_mutant cancellation-of-copy ScheduleCancels 'the copy is cancelled' \
  protocol/sealedtree/schedule_copy.go '_ = step.cancelCopies(pending)' '_ = pending'

check_mutant guard-after-capture SnapshotsFollow 'private tree has the guard' \
  protocol/sealedtree/guard.go 'policyPaths{before, after}' 'policyPaths{before}'

check_mutant completeness-of-copy ProtectedTreeSurvives 'is reported as complete|has the tree|no site has' \
  protocol/state/protection.go 'seal.GetCompleteSites() & remainingSites' 'seal.GetCopySites() & remainingSites'

check_mutant receive-cursor RandomRuns 'two owners|has no owner|stale or wrong read' \
  protocol/state/handoff.go 'command.Deliver.FirstSequence+uint64(index) != received+1' 'index < 0' \
  protocol/shard/channel.go 'deliver.FirstSequence+uint64(len(deliver.Transfers)) > handoffs.view.GetReceived(source)+1' 'true'

check_mutant guard-fence-spares-locks FenceOfAGuard 'outlived a fence' \
  protocol/state/lock.go 'lock.GuardsMapping && isSelected(lock)' 'false'

check_mutant recall-wait RandomRuns 'stale or wrong read' \
  protocol/shard/grantor.go 'deadline > grantor.env.Now();' 'false;'

check_mutant recovery-wait RandomRuns 'stale or wrong read' \
  protocol/shard/lease_summaries.go 'if last == (lease.Holder{}) {' 'if true {'

check_mutant node-renewal-during-recall RandomRuns 'stale or wrong read' \
  protocol/lease/renewer.go 'state&blockedBit != 0 && !listsRecalls' 'false'

check_mutant end-of-summary LeaseAfterASummary 'stale or wrong read|the save of a leased file' \
  protocol/shard/lease_ends.go 'delete(ends.summaries, change.Mount)' ''

check_mutant end-of-earlier-summaries LeaseAfterASummary 'stale or wrong read|the save of a leased file' \
  protocol/shard/lease_ends.go 'command.EndsEarlier || ' ''

# A follower acknowledges entries before its log write is durable.
check_mutant raft-fsync RandomRuns 'committed command lost' \
  server/multiraft/core/writer.go 'switch write := &local.write; {' \
  'for len(responses) > 0 && responses[0].GetType() == raftpb.MsgAppResp && responses[0].GetTo() != local.id {
     local.routeMessage(takeFirst(&responses))
   }
   switch write := &local.write; {'

check_mutant deduplication RandomRuns 'applied twice|was applied but reported' \
  protocol/state/history.go 'outcome.Sequence == origin.Sequence' 'false'

check_mutant abandoned-mutations RefusedMutation 'after its mount' \
  protocol/state/history.go 'abandoned != nil &&' 'false &&'

check_mutant joined-read-without-lease RandomRuns 'stale or wrong read|times went back' \
  protocol/holder/fetches.go 'return number > readStart' 'return true'

check_mutant abandoned-sequence RefusedMutation 'after its mount' \
  protocol/holder/mutate.go 'table.lastAbandoned > mutation.Floor ||' 'false ||'

check_mutant kept-lease-without-patch RandomRuns 'stale or wrong read' \
  protocol/lease/cache_mutation.go 'cached.serial = 0' ''

check_mutant kept-path-during-chmod WalkUnderAKeptLease 'stale or wrong read' \
  protocol/lease/cache_path.go 'cached.inodeChangeCount > 0 ||' ''

check_mutant acknowledgement-before-invalidation RandomRuns 'stale or wrong read' \
  protocol/holder/recall.go 'shard.session.handler.InvalidateFragments(fragments)' 'shard.env.Go(func() { shard.session.handler.InvalidateFragments(fragments) })'

check_mutant relay-recall-wait 'RelaysServe' 'stale or wrong read' \
  protocol/relay/relay.go 'deadline > relay.host.Now();' 'false;'

check_mutant relay-expiry IsolatedFromItsLeader 'stale or wrong read' \
  protocol/lease/cache_session.go 'remaining := GetNestedDuration(expiry, now)' 'remaining := Duration + 0*expiry.Sub(now)'

check_mutant relay-reset RelayStops 'stale or wrong read' \
  protocol/relay/serve.go 'relay.ownerSites |= 1 << grant.OwnerSite' ''

check_mutant pin-revocation RandomRuns 'stale pin' \
  protocol/state/conflict.go '(changesPermissions || operation.GetChangeLink() != nil)' 'changesPermissions'

check_mutant pin-revocation-for-acl RandomRuns 'stale pin' \
  protocol/state/conflict.go 'return isACLChange(operation) || operation.GetSetGuard()' 'return operation.GetSetGuard()'

check_mutant pin-lease-recall PinLeaseEnds 'stale or wrong read' \
  protocol/shard/pins.go 'defer pins.grantor.endPinLeases(revoke.Directory)()' ''

check_mutant extent-claim-of-handoff RandomRuns 'missing or detached extent' \
  protocol/shard/audit.go 'auditor.moves[file] != nil || ' ''

check_mutant extent-claim-of-compaction RandomRuns 'missing or detached extent' \
  protocol/shard/compaction.go 'defer compactor.stagingCounts.markExtents(target)()' ''

# A commit escapes a blocked stager only because its move passes the queue, so that goes too.
check_mutant recall-outside-stager CommitDoesNotWait 'timeout of' \
  protocol/shard/handoff.go 'handoffs.recallBeforeStaging(attempt, inode)' \
  'handoffs.fencer.recallWriter(inode.Id, inode.Writer); handoffs.queueStaging(channel, attempt)' \
  protocol/shard/usage.go ' || !placer.handoffs.prioritizeMove(attempts[0])' ''

check_mutant lease-kept-without-freeze LeavesDuringAForwarded 'stale or wrong read' \
  protocol/shard/proxy.go '!slices.Equal(affected, proxy.listRemoteAffected(original))' 'false'

check_mutant mount-recovery-wait NewPeerAcknowledges 'stale or wrong read' \
  protocol/shard/proxy.go 'proxy.registry.waitForEarlierLeases(ids, isMount)' ''

check_mutant lease-before-enrollment MountsOfAFarmShare 'lease without enrollment' \
  protocol/shard/registry_batch.go 'if !batch.isApplied {' 'if false {'

check_mutant candidates-after-failover LeaseOfACandidate 'stale or wrong read|the save' \
  protocol/shard/registry.go 'registry.loadCandidates()' ''

check_mutant pinned-times RandomRuns 'times went back' \
  protocol/lease/cache.go 'cache.recordPinnedTimes(grant)' ''

check_mutant pin-renewal-wait CutRightAfter 'CODE_UNREACHABLE' \
  protocol/shard/mutation.go 'server.pinGrantor.waitForPinRenewals(run, result)' ''

check_mutant lease-end-hand-over DelaysNoSystemCall 'the refusal took' \
  protocol/shard/lease_ends.go 'holder.Mount == 0 && end != 0' 'false'

check_mutant lease-end-after-resumption AfterShortCut 'stale or wrong read' \
  protocol/shard/lease_ends.go 'if ends.peers[change.Site] = 0; change' 'if change'

check_mutant renewal-suspension CannotLog 'stale or wrong read' \
  protocol/shard/grantor.go ' || !grantor.registry.isRenewable(session.Holder)' ''

check_mutant shared-ancestor-walk LinearInDepth 'pin requests|after the faults ended' \
  protocol/shard/pin_ancestors.go 'found && walk.parent == parent' 'false && found && walk.parent == parent'

check_mutant path-lease-recall RandomRuns 'stale or wrong read' \
  protocol/shard/path_leases.go 'change.changesPath = true' ''

check_mutant path-lease-of-earlier-term MountsPathLease 'stale or wrong read' \
  protocol/shard/grantor.go 'appendPathKeys(freeze.ids)' 'freeze.ids'

check_mutant name-lease-recall RandomRuns 'stale or wrong read' \
  protocol/shard/path_leases.go 'recalled = marked' ''

check_mutant name-lease-of-writer FindsABufferedCreate 'stale or wrong read' \
  protocol/shard/path_leases.go 'change.changesAllNames = true' ''

check_mutant path-lease-after-move PathLeasesEnd 'stale or wrong read' \
  protocol/lease/cache.go 'cache.deleteObject(fragment.GetPathKey(id))' ''

check_mutant newest-stranded-copy StrandedCopy 'two owners|expected 3' \
  server/fsck/recovery.go 'return !current.isNewestCopy(stored)' 'return current == nil'

check_mutant deletion-before-repair SecondLoss 'gone before the repair|is deleted' \
  protocol/shard/peer.go '(peers.removedSites|peers.config.RemovedSites)&^peers.repairedSites != 0' 'false'

check_mutant lost-pin-holder RecoveryFromSiteLoss 'recovery keeps failing' \
  protocol/shard/pin_grantor.go 'range fragment.ListSites(siteMask &^ pins.peers.removedSites)' 'range fragment.ListSites(siteMask)'

check_mutant freeze RandomSealing 'differs from its source|has been replaced' \
  protocol/state/freeze.go 'return IsFrozen(inode) && inode.Freeze.Draft != operation.Draft && changesTree(operation)' 'return false'

check_mutant snapshot-change-log SnapshotOfBusyTree 'differs from its source' \
  protocol/shard/propose.go 'term.recordCapturedChanges(result.Fragments)' ''

check_mutant snapshot-intent SnapshotBesideRename 'differs from its source' \
  protocol/shard/executor.go 'executor.recordCapturedChanges([]uint64{request.Fragment})' ''

check_mutant snapshot-lost-watch SnapshotOfBusyTree 'differs from its source' \
  protocol/sealedtree/capture.go 'reader.unread[id] = true
		}
	}
}' '_ = id
		}
	}
}'

check_mutant retired-freeze RandomSealing 'has been replaced' \
  protocol/state/freeze.go 'command.IsSealed && inode.Freeze.IsFinal' 'false'

check_mutant extent-reference RandomSealing 'lacks the extent|missing or detached extent' \
  protocol/shard/reference_audit.go 'scan.verdict = combineVerdicts(scan.verdict, verdict)' '_ = verdict'

check_mutant pin-of-copy CopyOutlives 'the path of the copy fails|timeout of' \
  protocol/shard/pins.go 'return fragment.IsSealed(directory) && (' 'return false && ('

check_mutant changes-during-scan ChangingDirectoryIsListed 'stale or wrong read' \
  protocol/shard/lister.go 'scan.entries = listing.MergeChanges(scan.entries, scan.watch.takeChanges())' 'listing.MergeChanges(nil, nil)'

check_mutant delta-after-earlier-commands ChangingDirectoryIsListed 'expected site 2' \
  protocol/shard/propose.go '|| queue.unappliedCount == 0' '|| true'

check_mutant entry-delta RandomPaging 'stale or wrong read|; expected|failed without cause' \
  protocol/state/handoff.go '(inode.Id, delta.Entries)' '(inode.Id, nil)'

check_mutant entry-copy-in-transfer DestinationKeepsTheCopy 'with entries .*; expected' \
  protocol/shard/entry_copy.go ' || copier.view.GetReceived(entryCopy.Site) < reply.Sequence' ''

check_mutant format-of-message RandomUpgrades 'format lost' \
  protocol/shard/format.go 'message.Format = term.config.Formats.GetActive().Encode()' ''

check_mutant format-of-rows RandomUpgrades 'format lost|old program' \
  protocol/shard/leader.go 'leader.recordActiveFormat(leader.view.GetFormat())' ''

check_mutant format-of-command RandomUpgrades 'old program' \
  protocol/state/format.go 'format.Check(version, latest); err != nil' 'format.Check(version, latest); false'

check_mutant hold-of-own-orphan RandomSilentMounts 'was deleted during the silence' \
  protocol/shard/orphan_holds.go 'if !isUnnamed && !isOpen ||' 'if !isUnnamed && !isOpen || true ||'

check_mutant hold-of-reported-orphan RandomSilentMounts 'was deleted during the silence' \
  protocol/shard/orphan_holds.go 'isQueried && !isHeld[index]' 'isQueried && !isHeld[index] && false'

check_mutant commit-before-reply ReturnedRemoval 'has a name again' \
  protocol/shard/decision_copy.go 'range decisions {' 'range decisions[:0] {'

check_mutant new-ancestors-before-pin HasEitherPath 'has the ancestors' \
  protocol/shard/pin_ancestors.go 'if len(previous) == 0 ||' 'if len(previous) >= 0 ||'

check_mutant search-for-restored-root CopyWithRevokedPin 'owned sealed-directory' \
  protocol/shard/locate.go 'found && !mayBeRestored' 'found && (true || mayBeRestored)'

check_mutant lock-revocation RandomLocks 'conflicts with' \
  protocol/shard/lockdelegation.go 'case isExclusive(lock):' 'case false:'

check_mutant lock-revocation-for-test RandomLocks 'missed the delegated lock' \
  protocol/shard/lockdelegation.go ' && !isExclusive(inspect.GetTestedLock())' ''

check_mutant lock-revocation-at-proxy RandomLocks 'conflicts with|lost its delegated lock' \
  protocol/shard/proxy.go ' && !proxy.mayRevokeDelegation(mutation)' ''

check_mutant lock-generation EachStepOfLockRevocation 'conflicts with|fenced lock|is_fenced true' \
  protocol/state/lockdelegation.go 'inode.LockGeneration > generation' 'false'

check_mutant outdated-inheritance NewDirectoryInherits 'appeared after a change of its parent' \
  protocol/state/change.go 'required != nil && *required != inode.InheritanceVersion' 'required != nil && false'

check_mutant trash-keeps-local-extent RandomTrash 'references the missing extent' \
  protocol/shard/trash.go 'isReleased(verdicts[index]) && trash.view.IsInTrash(claim.Extent)' 'claim == nil'

check_mutant trash-content-before-write RandomTrash 'inline content of the trash entry' \
  protocol/state/write.go 'edit.state.unshareContent(inode.Id)' '_ = inode'

check_mutant trash-content-after-purge RandomTrash 'inline content of the trash entry' \
  protocol/state/entrycopy.go 'rowContent+1' 'rowContent'

check_mutant trash-content-after-discard RandomTrash 'of a file that it does not own' \
  protocol/state/trashsharing.go '!state.IsOwned(file)' 'file == 0'

check_mutant trash-keeps-foreign-extent TrashKeepsExtent 'references the missing extent' \
  protocol/shard/trashforeign.go '!slices.ContainsFunc(inode.ForeignTrash, mayExist)' 'mayExist != nil'

check_mutant discard-needs-verdict RandomDiscards 'useless discard' \
  protocol/discard/queue.go 'isHeld || states[index] == ExtentFreeable' 'isHeld || states[index] != ExtentAbsent'

check_mutant discard-meets-demand RandomDiscards 'useless discard' \
  protocol/discard/select.go 'return Selection{IsIncomplete: search.isIncomplete}' 'break'

check_mutant discard-audit-ignores-trash RandomDiscards 'wrong estimate' \
  protocol/shard/audit.go 'if !ignoresTrash {' 'if true {'

wait_for_mutants
