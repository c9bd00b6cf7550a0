package shard

import (
	"slices"

	"github.com/guhl-pictures/roamfs/internal/rpc/pb"
)

// The intents of a removed site's transactions stay until the recovery, which sees all participants, decides them.

func (recovery *siteRecovery) listInDoubtIntents() (intents []*pb.InDoubtIntent) {
	scanBatches(recovery.view.ListIntentFragments, func(ids []uint64) {
		for _, id := range ids {
			for _, intent := range recovery.view.GetIntents(id) {
				if prepare := intent.Prepare; recovery.peers.isRemoved(prepare.Transaction.Site) {
					intents = append(intents, &pb.InDoubtIntent{
						Transaction: prepare.Transaction, Participant: &pb.Participant{Fragment: id, Site: recovery.config.Site, Serial: intent.Serial},
						PublishesDraft: slices.ContainsFunc(prepare.Operations, func(operation *pb.Operation) bool { return operation.GetPublishDraft() != nil }),
						Names:          listChangedNames(prepare.Operations),
					})
				}
			}
		}
	})
	return intents
}

func listChangedNames(operations []*pb.Operation) (names []*pb.ParentLink) {
	for _, operation := range operations {
		if set := operation.GetSetEntry(); set != nil {
			names = append(names, &pb.ParentLink{Directory: operation.Fragment, Name: set.Entry.GetName()})
		}
		names = append(names, operation.GetChangeLink().GetRemoved(), operation.GetChangeLink().GetAdded())
		names = append(names, operation.GetCreateInode().GetInode().GetLinks()...)
	}
	return slices.DeleteFunc(names, func(name *pb.ParentLink) bool { return name == nil })
}

func (recovery *siteRecovery) findDecisions(transactions []*pb.TransactionID) (decisions []*pb.Decision) {
	for _, transaction := range transactions {
		if decision := recovery.view.GetDecisionCopy(transaction); decision != nil {
			decisions = append(decisions, decision)
		}
	}
	return decisions
}

func (recovery *siteRecovery) resolveInDoubtIntents(resolves []*pb.Resolve) {
	recovery.scheduler.RunAll(len(resolves), func(index int) {
		if recovery.peers.isRemoved(resolves[index].GetTransaction().GetSite()) {
			recovery.resolver.resolveIntent(resolves[index])
		}
	})
}
